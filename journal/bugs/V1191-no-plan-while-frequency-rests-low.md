# V1191: a home with no lease waits for a plan while frequency rests low

Open.

- **Found by** `TestSellingSchedules/26`, at 1b2866d4.
- **Symptom.** Homes restarted just after a release, and a second dip came before they were served. Frequency then rested at 49.875 Hz. Those that were given no share had no plan for 33 s after the last fault.
- **Cause.** Under FCR-D an activation lasts while frequency rests there. In an activation, `Shard.grant` sends no plan of no watts to a home with no lease, since its fallback delivers more. Homes that are given a share are served as usual, and the region's reserve is whole.
- **Why we left it.** Such a plan would take the place of the fallback in mid-event, which [broke promise 1 before](../bugs.md#a-plan-of-no-watts-cancelled-a-fallback-in-mid-event). A cure would have to tell a rest from a dip that is about to deepen. We built none.
- **Test.** `virtual.TestAHomeThatRestartsJustBeforeALongDipHasAPlanSoon` is marked, and shows it under orders 1 to 4.
