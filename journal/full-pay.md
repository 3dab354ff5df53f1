# Full pay for a sound fleet

**The problem.** Four of ten plain runs of 600 homes had a pay factor of 0.64 to 0.97, with nothing wrong. Full pay ends at 103% of the contract, and plans could reach 105%.
A fleet of quick batteries was also shown a second factor of 0.00, for being early.

| cause | change |
|---|---|
| A penalty for being early, which neither product has | One pay factor, without it |
| A load that filled a gap under 101% brought its whole draw. One charger is 2.5% of this fleet | A raise stops at 103%, counting load that is still off. Only covering 100% comes first |
| After a release, shards planned for 104.9%, to have [fresh power](fresh-power.md) 0.9 s sooner | Deleted |
| A load could not end its turn between 101 and 103% | It may if the rest cover 100% |

The planner's marks come from the product's tolerance, so the two cannot drift apart.

`TestASoundFleetIsPaidInFull` plays 20 seeds, each with a second dip.

| | first dips paid in full | second dips |
|---|---|---|
| the four changes | 20 | 19: one got 103.8%, and 0.79 |
| and a load leaves a gap to batteries that have four times its draw to spare | 20 | 20 |

The four were not measured one by one.

**Not taken.** Paying in full up to 105% would move the buyer's measure to suit us. A ceiling of 103% would leave no room to refill a gap while old plans are in force.

**What is left.** In a hand-over shards still filled the ceiling, until [K59](bugs/K59-a-dip-in-a-hand-over-lost-pay.md). A small fleet with no batteries can pass 103% by one load.

**A side effect.** `TestPlannedPowerWouldComeBackEvenly` allows the busiest ten seconds 8% over an even ramp, and one of its four seeds went to 8.9%. Over more seeds the old planner passed that limit as often.

| | seeds | mean | worst |
|---|---|---|---|
| the old planner | 30 | 5.5% | 8.3% |
| this one | 60 | 4.5% | 8.9% |
| slots chosen by the square of the excess | 60 | 4.6% | 8.7% |
| by its cube, from 97% of even | 60 | 4.2% | 8.0% |
| by the square, with a span's end slots weighing more: **chosen** | 60 | 4.3% | 7.8% |

The last four differ by little more than chance, and the choice was made on the seeds that it is measured on. Expect about one new seed in fifty to pass 8%. The promised rate is 10% over even.

## What may be in force

Those 20 of 20 were luck. When the timing of messages changed one seed failed ([C262](bugs/C262-a-sound-fleet-passed-the-tolerance.md)), and so did fresh ones.
A dip samples one moment, so we also measured for how long the ledger's ceiling was over 103%. The last column is `shard.TestSwitchedLoadsFollowTheDroopLine`, played with 24 seeds.

| a raise that only evens out the duty stops when | fresh seeds paid in full | time over 103% | droop over 1% above its line |
|---|---|---|---|
| the newest plans reach 103% | 10 of 12 | 67 s of 1,030 | 2 of 24 |
| the ceiling does | 40 of 40 | none in 5,400 s | **11 of 24** |
| and a battery's when the newest plans reach 102%: **chosen** | 20 of 20 | none in 2,700 s | 1 of 24 |

We did not foresee the second row's cost. A battery takes any sliver of room, and a load needs room for its whole draw. So loads ended their turns and could not begin new ones, and the staircase lost steps unevenly.
The first row did that too, more slowly: in seed 8 the loads' plans fell from 166 to 131 kW in half a minute.

Filling a gap under 100% still comes first. So two cars that withdraw within a round trip of a crossing could take this fleet past 103%.
