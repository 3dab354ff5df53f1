# B842: a liar's overlapping reports earned the same time in several events

Fixed.

- **Found by** a tester of [B416](B416-a-near-miss-of-ffr-is-settled-short.md)'s fix, by reading, and then in a unit test. It did not show on real nodes with three of the simulator's liars, which stayed within their ratings.
- **Symptom.** Six dips, 15 s apart, stopped 22 mHz short of `nordic-ffr`'s trigger. A home that reported each of them eight times was settled for 1,044 kJ, where its rating could give 340 kJ. That breaks promise 8.
- **Cause.** Each near miss's spell lasts until 30 s after the last, so the spells overlap. A later event's allowance lost the time until the home's last earlier report ended. Reports that overlap end early, yet each earns its whole length.
- **Fix.** A home's earlier reports are laid end to end, and the allowance loses that time. An honest home's do not overlap.
- **Test.** `settlement.TestOverlappingReportsEarnNoTimeTwice`.
- **In the other order.** A revision knows only the reports that were saved before it. So a liar that held an earlier event's reports back until a later event had closed was still paid in both.
  Now the earlier event's allowance loses the time of any later event's report that was saved first. An honest home's are saved in order. `TestNoTimeIsPaidTwiceInWhateverOrderLinkedEventsClose` failed at its first draw.
- **Cost.** Settling a linked event reads the reports up to the end of its chain.

Attacked: a second reader read the changed checks, and tried nothing more.
