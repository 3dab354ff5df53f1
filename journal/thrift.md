# Choosing homes when the ceiling is full

**Today** loads are ranked by the part of their ratings that they do not draw, in 32nds. A load gives way once thriftier homes could fill the ceiling without it. While that headroom
leaves no surplus, the planner's marks close up under the ceiling, batteries are recalled whatever loads have been, and a load with much headroom that must wait to leave is asked back each second.

## The problem

The ceiling counts a load at its rating ([C239](bugs/C239-relays-that-rise-together-in-a-cut.md)), so a region of unsteady cars is full before it is armed.
[V1192](bugs/V1192-unsteady-loads-under-droop-fill-late.md) stood at 93% with a sixth of its batteries' offers unused. A trace of every grant showed why:

- The marks kept their usual distance, so nobody was recalled until the plans were three points under what would fit.
- Classes of waste doubled, so a car at 67% of its rating was as good as one at 80%.
- Only nine tenths of the thriftier offers were counted on, so wasteful loads stayed.
- Recalled loads that did not fit used up the allowance of recalls.

## Options

These are 30 seeds of a minute in the shard's simulated world: 300 homes, few batteries, and cars that draw from 1.4 to 7 kW. The best choice at each moment, with loads divisible, would arm 99.8% on the line and 100.5% on the step.
*Short* is the time more than one car under 97% though that choice would have reached 97%, in the first 20 s and in the rest.

| each row adds to the one before | on a line that eases: mean, short | on a step: mean, short |
|---|---|---|
| before | 95.6%, 17.9 and 6.7% | 96.6%, 10.7 and 6.8% |
| classes of a 32nd | 95.8%, 13.7 and 6.1% | 96.8%, 10.5 and 3.9% |
| all thriftier offers count | 96.1%, 10.3 and 5.6% | 97.1%, 7.2 and 4.9% |
| **closer marks, and the recalls** | 97.0%, 4.4 and 2.4% | 98.0%, 3.4 and 1.5% |
| no load leaves if that would break the promise | 97.0%, 3.2 and 1.2% | 98.0%, 1.1 and 1.0% |

The last row lost: a region of 60 kW then stayed at 87% for good, which is just within one car of 97%.

In whole clusters, V1192's twelve fleets lacked 217 and 222 kJ beyond the promise under two orders, and now lack 23 and 72. V805's eight lacked 14 and 39 kJ, and now 37 and 38, so they gained nothing.

**What failed.**

- *Batteries take every free watt.* That was our first guess. They took each sliver that a leaver freed, so no thrifty load ever fitted, and V1192 lacked 353 kJ.
- *Closing up the mark of 97% too.* No load could then leave, and an oversold region fell from 86.8 to 84.3%.
- *No turns while room is scarce; asking back the wasteful loads that were armed at the start; no room made for a car while a wasteful one is about to leave.* None gained anything that we could measure.

## What is forced

A car that slows from 7.4 to 1.4 kW takes 6 kW from the region at once, and frees no room: it may speed up again. Another home can have that room only once the car has given up the rest, and said so (promise 5).
So with a full ceiling the region is for one round trip without all 7.4 kW. If the best choice of homes was under 97% beforehand, that is more than one device under it, whatever the planner does. Two cars that slow within one exchange do the same from above 97%.

That does not cover all that is left. The mean is still 2.5 to 3 points under the best choice, of which whole loads explain some. The table's last figures are gaps that a better planner might close.

## New seeds

Before these changes, 4 of 400 new schedules failed under order 1, in ten families: Site 5100007 and 5100020, HandOver 5100023 ([V1602](bugs/V1602-a-region-with-no-power-is-short.md)) and Block 5100035.
Part of the way through them, 5 of 171 others did, in six families. The samples differ, so they show no gain or loss. To play those of Growth again, take the five commits up to 2df48f50, picked onto 6033c52f, and order 1.

| schedule | what failed |
|---|---|
| Growth and Emptying 5200108 | `energy`, by [V1670](bugs/V1670-a-slow-round-trip-dates-the-middle-of-a-dip.md). Both are kept |
| Product 5300008 | A shortfall that was not reported: [V1671](bugs/V1671-a-short-response-is-offered-for-a-long-plan.md) |
| Growth 5200110 | The north was 101 W too short for 0.08 s. Just after an outage had left it at 85%, three homes that were to move gave up 9.3 kW, and their replacements checked in up to 0.2 s later. It is kept, and passes under orders 1 to 3, though nothing has mended that |
| Emptying 5300015 | The added region had nothing at 98 s: see [V1604](bugs/V1604-an-emptied-region-waits-for-its-operator.md#two-like-cases-that-are-left) |

Site 5100007 and 5100020 are [V1672](bugs/V1672-a-shard-in-the-minority-cuts-before-it-renews.md).

## Three more causes

A trace of every grant in V1192's fleets showed three things that the choice of homes had hidden.

1. **The shard knew what to do, and waited 15 s to do it.** A load can give way, or move its step, only at its own check-in. Those that were armed first looked thrifty then, and got the usual period.
   While headroom keeps the plans under the share, every home with an offer now checks in more often: at 100 requests a second for the shard, and at most once a second each. That changes nothing in a shard of over about 2,000 homes.
2. **A dent took the batteries' room.** When a deep step left, the rest were allowed to stay 3% too steep. One region stood for 3 s at 91.5%, with 6% of its ceiling free and every recalled battery refused. While headroom keeps it short, steps now move down to within 0.5%.
3. **Batteries made room for each other.** One that gave way for a car was recalled, and the next gave way for both. Six did so within a second, and took a region from 96.7 to 90.3%. They now make room for one load, and for no battery.

These are whole clusters in virtual time, under order 1. *Lacked* is the energy beyond the promise, counting each stretch at its worst.

| V1192's fleet | seeds | fail | lacked | mean of each run's least |
|---|---|---|---|---|
| before | 1 to 24 | 9 | 244 kJ | 93.8% |
| 1 | 1 to 24 | 6 | 12 kJ | 95.3% |
| 1 and 2 | 1 to 24 | 4 | 17 kJ | 95.5% |
| **all three** | 1 to 24 | 1 | 2 kJ | 95.9% |
| before | 1 to 72 | 29 | 775 kJ | 94.0% |
| 1 and 3 | 1 to 72 | 14 | 213 kJ | 95.6% |
| **all three** | 1 to 72 | 5 | 238 kJ | 96.1% |

Nearly all of the last figure is from seeds 41 and 62. In the seconds that we read, their batteries were full and no spare car was thriftier than an armed one. Seed 62 did better before, with a least of 91.1% against 89.2%.
The other three failed for under 2 s each, as a car slowed or made way.

V805's fleet, over 16 seeds, lacked 517 kJ in 134 s before, and now 137 kJ in 49 s. As many fail as before, 15 against 14, since its best choice is itself short.

**What failed.**

- *Batteries give way only as far as the promise allows.* V1192's fleet gained nothing, and one of V805's then stayed short for 36 s.
- *A wasteful load waits while recalled batteries could fill half of the gap.* Of V1192's 72 seeds, 8 failed in place of 5. V805's 16 lacked 71 kJ in place of 137. We could not tell that from chance.

## Leaving from just above the promise

`TestHarshSchedules/7400005` then failed under order 3. A dip had caught cars at a fifth to a half of their ratings, and their responses held the north at 92%, some 600 W above the promise.

- **Two causes are fixed.** A load left at once if the floor was beyond the promise, though that was only until some batteries had acknowledged. And a heater left before a more wasteful car, though that broke the promise. Both now wait.
  V1192's 72 fleets gained nothing that we could measure: 7 fail, and lack 195 kJ.
- **One brief breach is forced, unless the region is to stay at 92%.** The promise is 128,440 W. Beside 17.4 kW of headroom the ceiling holds plans of 129,600 W. No room is free until a load has gone, and the most wasteful car draws 1,410 W.
  That leaves 128,190 W at best, for one round trip. The north is at 97% a second later. So the schedule still failed under that order, by 1.3 kW for 0.2 s. In another course a second car left in that time, which was not forced, and the breach was 4.0 kW.
- **The 18 s before it were not.** Three cars that were back on waited for that one to go first, though it was off until 178 s, and would break the promise too.
  A load now waits for one that is off only if that could leave within the promise. The same breach then comes some 18 s sooner, and so does the 97%.
  The schedule passes under orders 1 to 8, since that is within 30 s of a cut, where the 97% is not asked. A like state at another time would still fail for one round trip. The histories of orders 1 and 2 are unchanged.

| also tried | result |
|---|---|
| A load never leaves if that would break the promise | It passed under orders 1 to 4, but a region of steady cars then stayed at 87% for good |
| A load that has been deaf leaves the room to thriftier homes in a dip, as others do. Its recall now counts as having done so, and four such cars were planned first | They got their plans a second later all the same, and orders 3 and 5 of eight failed |

`TestStaircaseSchedules/emptying/4` failed under order 1 for another cause. A region's [division](../internal/core/fleet/parts.go) went on while its new shard had two steps unfilled, and a home then left.
A division now waits until batteries have filled its last step, as it did only in a change of product. It does not wait for loads, which may never fit.
