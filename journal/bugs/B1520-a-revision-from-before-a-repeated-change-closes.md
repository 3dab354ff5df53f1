# B1520: a revision from before a repeated revocation or rating can be closed after it

Fixed. If a roster or a clock has been corrected since a revision was begun, closing settles again and compares digests: see [the annals](../annals.md). Its test has lost its mark. The rest of this page is from before that.

*Then:* Open. No fix has been tried.

- **Found by** a tester of [B1480](B1480-a-revision-from-before-a-repeated-move-closes.md)'s fix, on five real nodes. It is older than that fix.
- **Symptom.** After a restore or an accepted loss, an event of the forgotten time was settled. A forgotten change was then repeated, and that revision was closed by its number, with no question.
  After `device confirm --audit`, it paid 3.2 kJ to ten homes that had been revoked before the dip. That breaks promise 23.
  After `device rerate`, it had 67% of the energy, and a pay factor of 0 in place of 1. That breaks promise 26.
  Settled again before the closing, both were right.
- **Cause.** `Books.close` knows whether homes have changed regions since a revision, and `Settler.CheckNoneDisowned` whether one was disowned. Nothing asks whether a revocation was backdated, or a rating raised.
- **Meanwhile.** Settle again after the last repeat, as `prearm settle EVENT --close` does by itself. A statement that is closed already can be reopened.
- **A possible fix.** In a forgotten time, settle again at the closing, and refuse if the totals differ.
- **Test.** `apiserver.TestARevisionFromBeforeARepeatedChangeIsNotClosed` is marked, for both changes.
