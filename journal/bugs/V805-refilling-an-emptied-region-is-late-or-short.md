# V805: refilling an emptied region is late, or leaves another short

Open in part, after an attempt. `TestEmptyingSchedules/11` and `9` and `TestGrowthSchedules/9` found it. They are kept. Under order 2, seed 9 of both families once left the north 593 W short for 0.2 s. It has passed since other changes moved its timing, which mends nothing.

[Closer thrift](../thrift.md) has the latest attempt, and what forces a gap where the best choice of homes is itself short.
[Three more causes](../thrift.md#three-more-causes) have gone since, and with them about three quarters of the missing energy.

## The late refill: fixed

In 11 the added region had no reserve 61 s after its share began. One of the homes that were leaving had a stuck sensor and no share. No home moves in a dip, and its claim of one was believed for 80 s. The operator's next move waited for that one.
A home that holds nothing now moves once others have seen 15 s of calm since its claim. `TestAHomeThatAloneClaimsADipDoesNotHoldUpAMove` tests that. One that is truly responding still waits for its sustain time.

## Loads that made way too soon: fixed

In 9 the north's loads drew under their ratings, so a full ceiling held only 96.5% of the share. The planner then took the share of a load that drew 6.9 kW of 7.4, to gain 0.4 kW of room. Nobody could have that room sooner.

Three rules let a load go while the region was short, and each now asks more:

| rule | now |
|---|---|
| A wasteful load makes way | If that could break the promise, not while a gap is closing, and a large load lets more wasteful ones go first. Those that wait are recalled |
| A load ends its turn | Headroom no longer lowers the floor that it must leave, beyond the buyer's tolerance |
| The plans are over a share that has shrunk | A large load leaves a small cut to the batteries |

`TestProductSchedules/9`, which is kept, then showed how a region comes to be so short. It turned in a dip, and the first loads to be heard drew 40% of their ratings. They responded at once, and held 9 kW of headroom for 40 s.
In a dip, a load with much headroom now gets a new share only once it has been recalled.

`shard.TestWastefulLoadsMakeWayWithoutLeavingTheRegionShorterThanOneOfThem` tests that. The cost is that large loads make way one class of waste at a time, and that a small cut can wait for a battery's check-in.

## A region with too few thrifty homes: open

`TestARegionOfUnsteadyLoadsKeepsItsReserveAfterALongDip` is still marked. Nine homes in ten are cars whose draw jumps about, and the batteries are all full.
The best choice of homes at each moment would give only 94 to 102% of the share, since the ceiling counts ratings ([C239](C239-relays-that-rise-together-in-a-cut.md)). So the ceiling is always full, and every exchange of loads takes one away first.
From under 97%, that or one car's slowing down can pass the promise. It is reported.

| 24 runs each | mean floor | time beyond the promise, of 58 s |
|---|---|---|
| before | 94.5% | 5.3 s |
| now | 95.1% | 1.5 s |

To wait until every gap was filled made it far worse: no load fitted the last gap, so none made way, and the region stayed at 82%.
To wait wherever batteries had power to spare stalled under droop, where they may have no room on the line (`TestHarshSchedules/18`). Without the recall, and with those waits at any floor, a new region of unsteady loads took over 40 s to fill, in place of 16.
