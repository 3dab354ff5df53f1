# Two of 1,500 new schedules break `overshoot`

- **Status.** Open, and not traced. Either could be the product's fault or the checker's.
- **Found by** seeds 6300001 to 6300100 of all fifteen families, under order 1 at 2b98474d. The other 1,498 passed.
- **`TestHarshSchedules/6300068`.** One home shed 2,416 W for a curve of 2,184 W. No region passed its limit.
- **`TestSiteSchedules/6300006`.** From 76 s a region was published as covering 11,760 W for others, where its cover allows 7,500 W. At most 104.9% of the contract was in force.
- **Test.** None is marked, since any change of timing gives a schedule another course. At that commit, `scripts/replay TestSiteSchedules/6300006 1` plays the second.
