# Other regions were refilled late while a shrunken region was cut off

Open. Under droop, a share that moves from a cut-off region waits for its loads. A change of product no longer does, since [products share only watts](../products-share-watts.md).
`virtual.TestADroopShareMovesWithinALeaseOfACutOffRegionsResponses` is marked, and shows it.

- **The first case.** Mended for batteries, and for loads whose restore slot has passed. It stayed for switched loads under droop, until then.
- **Found by** C9's test, played many times: it failed in 5 runs of 72.
- **Symptom.** A region's share is halved in a dip, and it is cut off at the release. The others stayed at 69% of their shares for a lease more, and in those runs for up to 1.5 s longer than the checker allows.
- **Cause.** The ledger counted a silent home's response until its lease had ended, though its plan was far smaller, and then until its restore slot. But a battery on the droop line gives nothing at the release, and waits for no slot.
- **Fix.** Once a home has been silent for two check-in periods, evidence of calm ends its response, and only its plans count (`Ledger.responseOver`). A line needs only the release. So the smaller share now goes first to switched loads, which may hold on (`Totals.ResponsesOutlasting`).
  A stuck sensor's response does go on. The shard keeps its usual margin for those, and the fleet group leaves that room unless the earlier contract has it (`Summary.Doubt`).
- **Tests.** `virtual.TestOtherRegionsAreRefilledWithinALeaseOfACutOffRegionsResponses` was expected to fail, and now passes as it stood. C9's test [has the checker's deadline again](checker.md#c9s-test).
  `shard.TestSilentResponsesEndBeforeTheLeasesOfTheirSmallerPlans`, `fleet.TestStuckSensorsGetRoomUnlessTheEarlierContractHasIt` and `virtual.TestAShareGrowsSafelyBesideSilentHomesWhoseSensorsAreStuck` guard promise 5.
- **Run again.** In that scenario the others are whole 8 s after the release, where it was 25 s.
- **Cost.** A shard's snapshot, its summary and the fleet config changed. A home takes 8 bytes more.
- **What failed.** While the margin always took room, the others stayed at 95% until the leases ended.
- **What is left.** A switched load under droop is nearly always back at the release. But one that was shed a third time, or shed again just before, stays off until its slot, up to 45 s later. Which it was depends on its own sensor, and a cut-off home says nothing in either case.
  So a cluster that refills sooner for the one does so for the other, and breaks promise 5 there. Only a device that handed such loads back at once would end that, and that would break the limit on how fast load returns.
  It is late only if those loads alone are over the new share for more than a lease after the release, so it needs a lease of under a minute. `virtual.TestOtherRegionsAreRefilledWithinALeaseOfACutOffRegionsSwitchedLoads` was expected to fail.
  The same wait is kept for a load whose step the dip never reached, since no shard knows how deep it was. That could be learnt from other homes, and was not tried.
- **Attacked,** on real processes. One share was halved and another doubled in a dip, and the first region was cut off as it ended, for 70 s of a lease of 48 s. The frequency then hovered 3, 6 or 9 mHz above the release, or came back, and dipped again. Promise 5 held in all five runs, two of them under droop.
  The argument under **What is left** was read. **It is no proof.** It holds for a shard that knows only what the silent home said. But the ledger already takes other homes' word for the grid, with a margin for faulty sensors, and their word could also show that a dip shed no load twice. That was not tried.
