# A share that shrank under droop, beside static loads, fell too far

- **Status.** Mended.
- **Found by.** A tester of the core, in one of its [random runs](C21-droop-beside-static-loads.md#the-testers-random-runs) at c116a11.
- **Symptom.** Static turned to droop in a dip. 33 s after the release it turned back, and two shares shrank. Those regions fell to 77% of their new shares for under 2 s. In virtual time, with a lease of 12 s, it was 53 to 80% in 16 runs, and a region that did not shrink can dip too. It also shows if the product stays droop. It does not show with no dip, with no shrinking, or if the dip's responses were under the product that is still in force. We did not try the default lease.
- **Cause.** There were three.
  - A home whose load was off lost its plan if the line had no room, and it had none until the rested homes had been cut. Other plans were then cut again, to make up for responses with no plan (`UnplannedResponses`).
  - No battery could be raised while any static load was off, so the gap closed slowly.
  - When the product turned back, the cuts had been sent but not yet acknowledged. Every home that came in that half second found no room to become static, and gave up its share.
- **Fix.** The first home now keeps its watts at [the foot of the line](C21-droop-beside-static-loads.md), and batteries may be raised there. A home keeps its droop plan for one more check-in, and is recalled, if the room is only waiting for acknowledgements (`awaitsOthersCuts`).
- **Tests.** `virtual.TestAShareThatShrinksBesideStaticLoadsUnderDroopStaysWhole` failed before, and passes under orders 1 to 20. With the first two causes mended it still failed in 9 orders of 15, at 83 to 93%.
- **Run again.** The case that stays on droop had 88% and 80%, and now has 101% and 98%. The tester's run on real processes was not played again.
- **Cost.** Such a home turns static about a second later.
- **What failed.** Two earlier attempts. Each was played once. Ignoring `UnplannedResponses` while static responses outlast their product cured the case that stays on droop, but left 77% in the one that turns back. Cutting rested batteries evenly, and not to nothing, left 82% and 72%. We kept neither.
- **Attacked.** The test's scenario was played on real processes, once: every promise was kept, and both regions had 100% or more. It was not played with the default lease. Its plans at the foot share [C73](C73-plans-at-the-foot-count-in-full.md).
