# Five of 1,500 new schedules fail

- **Status.** Open. All five also fail under order 1 at d80a819b. We read their histories, and tried no fix.
- **Found by** the audit: seeds 2493500 to 2493599 of all fifteen families, at ab7df1fd, with goroutines running freely.

| schedule | what the checker says | our guess |
|---|---|---|
| `TestProductSchedules/2493502`, `2493507`, `2493576` | `contained`: a region's honest homes were planned for 36%, 4% and 0% of what they owed. Two began about a lease after a change of contract | fixed: [late swaps](../late-swaps.md#the-three-schedules) |
| `TestHarshSchedules/2493584` | `settlement`: one home is `unplaced`, with no report in doubt | fixed: [B305](B305-one-sensor-outvoted-a-shard.md) |
| `TestSiteSchedules/2493567` | `overshoot`: a region was published as covering 9,379 W, where its cover allows 7,500 W | a stale loan, as in [C300](C300-two-new-seeds-break-overshoot.md) |

In all three product schedules the product changed while an earlier one's responses still ran, and the region filled as those ended. That took 25 to 55 s. We guessed at [C22](C22-growth-waits-for-responses.md), but promise 5 had left room in all three.
In the site schedule the region's shard had just been heard again, and came down to its cover within a second. In the harsh one that home's sensor was faulty, and the meter's clock was 25 hours out.

In an earlier start of that audit, at 28ae38f5, `TestCrowdedSchedules/2493545` ended with one home's report unsaved. It then passed 76 times. That schedule has faulty sensors, so one may have tripped in the last moment.
