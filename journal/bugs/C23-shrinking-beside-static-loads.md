# A share that shrank under droop, beside static loads, fell too far

- **Status.** **Open.**
- **Found by.** A tester of the core, in one of its [random runs](C21-droop-beside-static-loads.md#the-testers-random-runs) at c116a11.
- **Symptom.** Static turned to droop in a dip. 33 s after the release it turned back, and two shares shrank. Those regions fell to 77% of their new shares for under 2 s. In virtual time, with a lease of 12 s, it was 53 to 80% in 16 runs, and a region that did not shrink can dip too. It also shows if the product stays droop. It does not show with no dip, with no shrinking, or if the dip's responses were under the product that is still in force. We did not try the default lease.
- **Cause.** Known in part. While any static load is off, no droop line covers the shard's ceiling, so the shard counts as over its budget. It then cuts other plans to make up for responses that have no plan (`UnplannedResponses`), on top of the cut for the smaller share. It is not C21's cut: it shows without that.
- **Tests.** `virtual.TestAShareThatShrinksBesideStaticLoadsUnderDroopStaysWhole` is expected to fail.
- **What failed.** Each was played once. Ignoring `UnplannedResponses` while static responses outlast their product cured the case that stays on droop, but left 77% in the one that turns back. Cutting rested batteries evenly, and not to nothing, left 82% and 72%. We kept neither.
