# C942: a leaver gave up a share that nobody could take

Fixed.

- **Found by** the fault schedules, once they judged shortfalls near outages: `TestGrowthSchedules/14` and `TestEmptyingSchedules/14`.
- **Symptom.** Homes were moved just after a dip. A car gave up 7.4 kW of the north's 90, and the region stayed near 90% for over 5 s, with 260 kW on offer.
- **Cause.** The car's load was still off, so its response kept its room under the ceiling. Giving up its plan freed nothing.
- **Fix.** A leaver keeps its share until its load is back. It could not have left before then.
- **Cost.** A move just after a dip can take one more check-in.
- **Test.** Both schedules fail without the fix, under order 1.
