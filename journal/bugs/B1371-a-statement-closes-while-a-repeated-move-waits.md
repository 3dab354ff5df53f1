# B1371: a statement closes while a repeated move waits

Fixed. `device confirm --audit` replays forgotten moves under their first dates, and no statement of that time closes before it: see [the annals](../annals.md), and `apiserver.TestForgottenMovesAreReplayedUnderTheirDates`.

**With no copy of the audit log, no fix exists.** Take two histories that part after the backup. In one a home moves just before a dip, and in the other just after, between regions that sell one product, with the same share in both.
The backup is the same in both. So is the home's report: it names no region, and its era names only a leader's clock, which the two shards can share. No rule can book the home rightly in both.
So a move that is repeated by hand says `region_unknown` (`apiserver.TestForgottenMovesAreReplayedUnderTheirDates`). One that nobody repeats leaves no trace at all: there is no pay factor until the authority says that none is left,
and `device confirm --none-left` says what that means (`cli.TestConfirmingWithNoCopySaysThatMovesHaveNoDates`).

The rest of this page is from before that.

*Then:* Fixed.

- **Found by** a tester of [O1041](O1041-a-forgotten-move-costs-two-regions-their-pay.md)'s fix, by reading. It did not show in four runs on real nodes, where the moves finished first.
- **Symptom.** After a restore, a forgotten move was made again, and had yet to finish. The statement of an event in the forgotten time had those homes under their old region, with no doubt, and closed with no question.
- **Cause.** A statement learns of a move from the new shard, and so only once the home has arrived.
- **Fix.** While any home is on its way to another region, closing a statement of a forgotten time needs a reason.
- **Test.** `fleet.TestAForgottenTimesStatementIsNotClosedUnaskedWhileHomesAreBeingMoved`.
- **Cost.** A new move holds such a statement up too. One that is closed before the move is made again must still be reopened.
- **Attacked** on real nodes, with the homes paused so that the move waited. Closing was refused. The same revision closed once the move had finished: [B1480](B1480-a-revision-from-before-a-repeated-move-closes.md).
