# B1480: a revision from before a repeated move has finished can be closed after it

Fixed, now as [B1520](B1520-a-revision-from-before-a-repeated-change-closes.md) is. The rest of this page is from before that.

*Then:* Fixed.

- **Found by** a tester of [B1371](B1371-a-statement-closes-while-a-repeated-move-waits.md)'s fix, on five real nodes, in two runs of two.
- **Symptom.** After a restore, a forgotten move of 20 homes was made again, and the event was settled while it waited. Closing was refused. Once the homes had arrived, the same revision closed with no question.
  All 20 records were under their old region, with no caveat. Settled again first, all were right.
- **Cause.** The guard asked only whether homes were on their way at the closing.
- **Fix.** The fleet config counts the steps in which a home comes to another region, and a revision notes that count. In a forgotten time, a revision with an older count closes only for a reason.
  Settling again then makes a new revision, even if no figure changes.
- **Test.** `fleet.TestAForgottenTimesStatementIsSettledAgainOnceAHomeHasArrived`. The first case and its control pass on real nodes.
- **Cost.** Any move between regions outdates the open statements of a forgotten time. One that is closed before the move is made again must still be reopened.
- **Attacked.** The first case passes on real nodes. A repeated revocation or rating has the same fault: [B1520](B1520-a-revision-from-before-a-repeated-change-closes.md).
