# V1: a small region's staircase lost pay

Fixed. A review of the checks that had been loosened since the first release found it. Regions of 100 kW failed the test of presets under `nordic-fcr-d-up-static`, and eb07dea6 had made them 400 kW.
At 100 kW, six runs of twelve failed with no fault: the error reached 5.9%, or the peak was too low.

The fleet truly left the buyer's 5%, so the score was right. Summed level by level, one region's plans were up to 9.5% of its share under the line. There were two causes.

- The ceiling keeps the staircase under the line, so just above a step it lacks all of that step. A charger of 7.4 kW is 7.4% of such a region.
- A load went to the emptiest level that was deep enough. With fewer loads than levels that is a random one, and left dents.

Under a product that eases, a step that is larger than the tolerance now goes only to a home that was recalled, and only if the share is still not covered. And each step goes to the shallowest level that has room.
Our first draft did so in a change of product too, and left a region at 94% in two orders of three. So both rules wait until the earlier product's curves have gone.

| planner | worst dent in the plans that we summed | worst error | runs that failed |
|---|---|---|---|
| before | 9.8% | 5.9% | 6 of 12 |
| large steps last | 6.8% | 2.5% | 0 of 6 |
| and the shallowest level | 6.0% at one level, and under 4.6% at the rest | 1.0% | 0 of 8 |

The tests are `TestEachProductKeepsEveryPromiseAndItsScore`, at 100 kW again, and `TestAStepLargerThanTheToleranceIsALastResort`.
The cost is that large chargers in a small region get less of the duty, and that a gap which only they can fill takes one more check-in.

A dent can still pass the tolerance, as the table shows, and will where a region needs its large chargers. Plain droop has only the second rule, since its tolerance of 3% would leave out nearly every load of a small region. See [C770](C770-switched-loads-lose-pay-under-droop.md).

Attacked: regions of 20 to 100 kW, of chargers alone, of loads alone and mixed, met two dips or a share that grew in a dip, in virtual time. None fell under 97%, less one device. Their scores were not read.
