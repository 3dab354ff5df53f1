# B3308: the money of homes that have yet to send their tallies is shown as others'

- **Status.** Open
- **Found by** a tester of the books, on real nodes of 0.3.0, five times.
- **Symptom.** Cut half of a region's batteries off as a sale of FCR-N ends. Two hours later the others are shown all the money, with no caveat. When the first half return, those amounts halve.
- **Cause.** `pay.awaits` goes only by the clock. `Divide` doubts a pot only if its weights are under what was held, and the homes' reach is several times that.
- **Proposed fix.** Say `open` while a home on the roll has sent no tally.
- **Test.** Marked as expected to fail: `pay.TestAHomesMoneyFallsOnlyIfItHadACaveat`.
