# D3800, C3409, C3403, C3406, C3407, O3209: a booking of FCR-N went round the guards of a sale for dips

- **Status.** Mended
- **Found by** a reviewer of the design, and by testers of the reserve and of the operator's tools.
- **Symptoms.**
  - D3800: a cancellation was confirmed while a shard was cut off from the fleet group. Five leases later batteries still gave all 20 kW.
  - C3409: a smaller sale was booked which plans of an earlier, longer lease outlasted.
  - C3403: a running sale could not be lowered, since its past minutes were more than the batteries now reached.
  - C3406: a repeat of a booking under the same key was told that nothing was booked.
  - C3407: a cut-off node listed a cancelled sale, and did not say that it might be out of date.
  - O3209: the audit log had a booking's total, and none of its rows.
- **Cause.** The booking was one command of its own, written beside `Server.amend`.
- **Fix.** It goes through `hearFrom` and `record`, as [a smaller share does](../held-before-recorded.md). A `Proposal` holds the times for which a booking sells less, and shards and the lender keep within those.
  Only shards whose room would outlast the smaller sale must answer, which includes those that cover for it. Any other can get room only with a fleet config that has the proposal.
  A booking also looks for its earlier try first, is refused if longer plans would outlast it, is judged against the reach only where it raises a sale, and is audited row by row. The listing says `unconfirmed`.
- **Tests.** `fleet/booking_test.go`, `virtual.TestASmallerSaleOfFCRNIsNotConfirmedUntilItsShardHasHeard`, `apiserver.TestAContinuousSaleIsLoweredOnlyWithItsShards` and `TestARunningContinuousSaleIsLoweredWhateverItsBatteriesReach`.
- **Cost.** A sale cannot be lowered while a shard that holds it is out of reach. Lowering takes two entries and a reading of the shards. No booking is taken while a restore has left a proposal in doubt. The fleet config and three commands have a new field.
