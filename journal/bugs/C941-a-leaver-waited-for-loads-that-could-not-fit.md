# C941: a leaver waited for loads that could not fit

Fixed.

- **Found by** `scripts/replay TestGrowthSchedules/7 1`.
- **Symptom.** One of 51 homes had not finished its move after two minutes, when the run ended. The checker also said that the new region reported 400 W more than its homes held.
- **Cause.** A leaver keeps its share while its shard has a gap and others have power to spare. This shard was 292 W short of 16 kW, its batteries were full, and its smallest spare load was 2.8 kW, which did not fit under the ceiling ([C235](C235-a-small-region-fell-to-72-percent.md)).
  So a battery with 160 W sat out the longest wait: a lease, and 75 s for the return of load, though no load was off.
- **The 400 W** followed from that. The observer notes a step's moves only once all have ended, so the checker counted the 50 homes that had arrived in their old region. It still does so in any run whose move is unfinished.
- **Fix.** After a lease, leavers wait on only while something may yet change: a home is in a dip, a raise is on its way, or room is yet to come free ([leavers.go](../../internal/core/shard/leavers.go)).
- **Test.** `shard.TestALeaverWaitsOnlyALeaseForLoadsThatCannotFit` fails without the fix.
- **Cost.** Such a region loses its leavers' shares up to 75 s sooner. The gap that no load fits remains.
- **Not chosen.** Leavers could go at once if no load fits. The ledger's totals do not have the smallest spare load.
- **Tried.** At first they also waited while any home was recalled. A load that nearly fits is recalled again and again, so the same run failed once other changes had shifted its timing.
