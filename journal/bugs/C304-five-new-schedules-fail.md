# Five of 1,500 new schedules fail

- **Status.** Fixed: four in the product, and one in the checker. All five also failed under order 1 at d80a819b.
- **Found by** the audit: seeds 2493500 to 2493599 of all fifteen families, at ab7df1fd, with goroutines running freely.

| schedule | what the checker says | outcome |
|---|---|---|
| `TestProductSchedules/2493502`, `2493507`, `2493576` | `contained`: a region's honest homes were planned for 36%, 4% and 0% of what they owed. Two began about a lease after a change of contract | fixed: [late swaps](../late-swaps.md#the-three-schedules) |
| `TestHarshSchedules/2493584` | `settlement`: one home is `unplaced`, with no report in doubt | fixed: [B305](B305-one-sensor-outvoted-a-shard.md) |
| `TestSiteSchedules/2493567` | `overshoot`: a region was published as covering 9,379 W, where its cover allows 7,500 W | the checker was wrong |

In all three product schedules the product changed while an earlier one's responses still ran, and the region filled as those ended. That took 25 to 55 s. We guessed at [C22](C22-growth-waits-for-responses.md), but promise 5 had left room in all three.
In the harsh one that home's sensor was faulty, and the meter's clock was 25 hours out.

**The site schedule.** We guessed at a stale figure, as in [C300](C300-two-new-seeds-break-overshoot.md), but it was true. The region's shard had had no majority for the whole lease of a change.
Its first entry afterwards could not yet know that its plans had expired, so it kept the loan, and gave it back 80 ms later. Publishing less would have hidden a loan on which plans might rest.
The checker now lets a region that was unheard show its last rightful loan in its first answer. That excuses no plan. A second reader forged two histories that our first rule passed, and both are now tests.

**A sixth, `TestProductSchedules/8300009`,** was the checker's too. A dip stopped exactly at `nordic-ffr`'s trigger, so noise made some homes respond for 30 s, though the event lasted 5.
The next event's records rightly said `unplaced` for the responses that ran on into it. The checker allowed that only for responses that end by frequency. (`TestOnlyARunningTimedResponseExcusesAnUnplacedRecord`)

In an earlier start of that audit, at 28ae38f5, `TestCrowdedSchedules/2493545` ended with one home's report unsaved. It then passed 76 times. That schedule has faulty sensors, so one may have tripped in the last moment.
