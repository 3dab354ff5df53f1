# Swaps that old responses hold up

**The problem.** A region [keeps its old product](swapping-products.md) for one lease at most. After that it has only the room that others' responses leave in the new one.
With dips 39 s apart, the promise check's trial `hurried` fell to between 76% and 89% in every run. Three product schedules had between 0% and 36% ([C304](bugs/C304-five-new-schedules-fail.md)).

We had taken all four for [C22](bugs/C22-growth-waits-for-responses.md), which no planner can mend. That was wrong. We printed each product's plans and responses in each region, second by second, and in all four the system granted less than promise 5 allows.

## Close dips

The east leaves 0.8 MW of static, and the south is due 1 MW. The two may have 1,050 kW in force, and the south needs 963 kW. So the east's static responses must be under 87 kW when the lease ends.

They stood at 276 kW for half a minute. A load that was off was always renewed, since turning it frees nothing. But those are the loads with the latest slots, and under its old plan each dip kept one off for as long again.

1. **Loads turn while they are off,** the latest first. Those that come back first hold what must be kept, so homes at rest still have [room to turn](bugs/N353-a-swap-stood-still.md). A dip that asks as much under the new plan ends the old response.
2. **The latest loads get the shallowest steps,** so that a shallow dip does that too.
3. **A late region fills its ceiling,** and the last orders are up to four times finer. With 62 kW still responding the south could have had 988 kW, and had 947.
4. **Regions that take no part give up their surplus.** The north sells 1.6 MW of static, and plans for 102% under a ceiling of 105%. Three quarters of a lease into a swap that is still short, it is ordered 2.5% less, and fills that ceiling. It now [bears its part of the lack](bugs/C1950-a-late-swap-left-room-unused.md).

These are scenarios drawn as `hurried` draws them, without its operators, in virtual time under order 1. All but the last two rows have a north of only 0.1 MW.

| | whole, by the checker | the south's least, in the rest |
|---|---|---|
| before | 1 of 8 | 76 to 93% |
| 1, with the shallowest free step for every load that is off | 12 of 20 | 89 to 94% |
| 1, 2 and 3 | 19 of 24 | 93 to 95% |
| **all four** | 24 of 24 | |
| the same, with 24 seeds that we had not seen | 23 of 24 | the east, 88% |

2 and 3 were measured only together. The fourth row's larger north leaves the south no more room by itself, since its ceiling is its own. Its least was 99.8% of its share, and its most 103%.
Four of the third row's five had a dip to 49.7 Hz, in which a battery's line gives a third, and so does not end its static response. In one of them 72 kW of batteries stayed off.

**What is left.** In the one new seed that failed, the south still had 379 kW of static plans at a dip 36 s into the swap. We did not trace why; nodes had been struck four times in those seconds. The east was then short for 7 s.
With no large region beside it, or with closer dips, a swap can still be short. Once a region has given up its surplus, the swap waits for its shards too.
While loads are turning, the new staircase lacks some of its shallow steps.

## The three schedules

| | what promise 5 allowed | what it had | cause |
|---|---|---|---|
| 2493502 | 31 kW of 31.5 | 0 | The north's responses were of the contract before last, whose curve was twice as large. The rollout knew only the last |
| 2493576 | all 31.5 kW | 1 kW | The same, and the contract between sold nothing, so the responses had no room in watts either |
| 2493507 | all 63 kW, in the homes that were responding | 2 kW | A home in a timed response refused any plan of another product, for 30 s |

The rollout now keeps the last three contracts. What a region has left gets the room of the latest one that it can be from, and of those since. Giving everything the oldest one's room would be unsafe, since the oldest responses may end first.
A timed step gives all of its watts whatever frequency does, so its home takes any plan of no more watts. All three schedules then passed the checker as it was.

## What no planner can mend

Of the next 100 seeds, some were short with no room to grant. These have **no liars**:

| schedule | it had | why |
|---|---|---|
| 8100043, with its liars taken out | 16 kW of 31.5 at 60 s, and 12 kW with them | The north's share fell, and its responses were over its new limit |
| 8100012 | 37 kW of 63 | The south's timed responses held 28 kW of that product, whose limit was 66 kW |
| 8100079 | 14 kW of 35 | It turned to a product for batteries, and 58 kW of its own old responses filled its limit |

With liars, `contained` blamed them, though promise 8 is about what a liar changes. It [allows for](../internal/sim/check/held.go) those three now, from honest homes' true responses, and no watt excuses two regions.
The first had been allowed only in a fault of nodes. Deliverable power is judged as before. The histories of C304's three schedules from before the fixes still fail, as do six new doctored ones, and a second reader agreed.
It is wider than it need be for a line: one old step of 3 kW at level 1 counts as 90 kW of slope, though deeper steps could fill the share. The rollout counts it so too.

One more of 100 seeds, 8200093, broke `overshoot` before and after these changes. Two nodes were cut off just before an operator's call, and a third was lost 1.2 s into it. The API confirmed the contract 15 s later, but the checker held it to bind from the call.
It now allows 2 s for an election, and only if the majority is then lost.

## What lost

- **Counting what is left of each product apart.** A shard tells one sum for all its earlier products. We thought that this held up 8100043, but there watts were the limit: 37% with it, and 39% without. It is the variant `by-manner`.
- **Earlier contracts' watts for a fleet of one product.** `TestAProductComesBackWhileItsResponsesRun` broke promise 5, at 106.5%. There the least earlier total is all that guards a product's own curve.
- **Filling the ceiling whenever a swap was late.** A region that lacked a few kilowatts planned for 104.5% of its share, which is over the buyer's tolerance.
- **Earlier restore slots before a block,** and **larger lines for batteries that are off.** Not built. The first steepens the ramp, and suits only one spacing of dips. Few batteries could treble their shares.

## A second dip in a change of product

Earlier, at about 8ff9586c, a second dip came while a region was changing its product. Its valid plans fell to about 60% of the share, while its homes were still delivering.
We have no seed for that run, and have not traced it. It stays in the known issues.
