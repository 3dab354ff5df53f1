# C770: switched loads lose pay under droop

Fixed by [admission](../admission.md): a line that follows takes no car, and heaters for at most 15% of a sale. The ranking below is deleted, and both marks are gone. A heater that is shed a second time now [comes back once frequency has swung clear](../droop.md#a-swing-is-no-hover).

After its third shedding it [stays off](../droop.md#three-sheddings-and-not-ten), so three falls in one dip can lose pay. Where batteries can carry the share, heaters now hold too little for that (`virtual.TestDroopIsPaidInFullAfterFourFallsIfBatteriesCanCarryIt`). For a share that is over the batteries' offer by more than about 6%, [no rule follows every trace](../droop.md#more-falls-than-sheddings). With today's curves, none follows three falls from end to end that come between two check-ins or in a cut. Slower or shallower falls lose pay too, and nothing shows that they must. The statement gives their power. No test is marked.

The heaters of 0.2.0 still come back late, and keep their shares. The warning `loads_return_late` says so in a preview, and in the status from a day before the sale (`reserve.TestDroopFromEarlierAgentsLoadsIsWarnedOfBeforehand`).
We did not shut them out: a fleet that sells `droop` would lose up to 15% of its share as the cluster is upgraded, in every hour, to avoid a loss in a rare dip. The warning counts every agent of 0.2.0 in a region with heaters, since a summary does not say which have one.

- **Found by** a tester of the books, as a lead: 800 mixed homes got pay factors of 0 to 0.58 in five dips.
- **Cause.** The fleet truly leaves the 3%, so the score is right. The loads' staircase had dents, in which it lay up to 6% under the line. And on a recovery of 12 mHz a second it lay 4 to 6% over: a load waits for 7 mHz and 0.3 s, or 3.6 s after its second shedding, and a car then takes seconds to resume.
  Loads held half of the share, though batteries could have carried it all.
- **Fix.** On a line that must be followed, the planner ranks homes: batteries, then heaters, then cars. It is the rule that long timed products had, in `planner/rank.go`. A load gets nothing at its first request, and gives up a share that those ahead could carry while 98% stays armed.
  Each step goes to the shallowest level that has room, as in [V1](V1-a-small-regions-staircase-lost-pay.md), on a staircase as high as the batteries leave. None of this applies while an earlier product's curves take room, or a shard has lent or is repaying.
- **Tests.** `virtual.TestASoundFleetIsPaidInFullUnderEveryPreset` has its loads back under droop. `TestADroopShareThatNeedsHeatersIsPaidInFull` and `shard.TestALineGoesToBatteriesThenHeatersThenCars` are new.

These are that test's traces, with 800 mixed homes and one seed. The dips begin 5 s after the homes are first armed, unless a row says otherwise.

| share | planner | traces paid in full | worst error |
|---|---|---|---|
| 200 kW | before | 1 of 9 | 6.4% |
| | batteries first | 9 of 9 | 2.2% |
| 600 kW | before | 3 of 6 | 7.8% |
| | now, while cars still hold 15% | 5 of 6 | 4.5% |
| | now, two minutes later, with heaters at 20% | 6 of 6 | 2.4% |

**What failed.**

- An earlier attempt let a load give up its share while batteries could carry it. The worst error was 10.5%, and under drift the reserve fell to 90%.
- With the ranks, but steps at the emptiest level, 270 homes with 200 kW were paid in full in 11 runs of 16. With the shallowest level it was 15, and the other region needed its cars.
- Ranking during a swap of products left a region at 92.6%.
- Ranking while a cut-off region's share came back took the reserve to 96.9%. Loads now leave only from a region that is full, and not then: it is 99.0 to 99.6%. Dropping the ranks whenever a shard was short let loads in at every start.
- A heater at level 2 kept batteries off the line for good, at 88%. So any steep step now moves down when there is a gap, where only large ones did.
- In a region of 30 kW, a car was placed for loads that never came, and left 86% armed. So a step that is larger than the tolerance counts on no others.

**Cost.** Under droop, loads earn only what batteries cannot carry. At 750 W a home, a battery holds 62 to 100% of its offer, where it held 25 to 65%, so a long dip drains it further. A fleet of loads alone is armed about a second later.
Tests that sell little under droop no longer have a staircase, so those that need one now have fewer or weaker batteries.

**What is left.** Cars hold shares if the rest offer too little, and for about a minute after a fleet boots together or turns to droop, if batteries alone cannot carry it.
No plan can mend that. A car takes 1 to 3 s to resume, and the buyer allows 0.55 s, so a fast enough recovery finds every car that was shed still off. Leaving the cars out would break the 97%. A shorter wait [makes relays chatter](../droop.md).

`virtual.TestDroopIsPaidInFullWithCars` is expected to fail.

**A small region's dent.** With 300 homes and 200 kW, eleven heaters lay too deep, and three traces of six had errors of 3.3 to 3.5%. `fillDent` never moved them, for two reasons.

- It waits while a shard has a gap to lend. Only news of a neighbour ended that state, so a fleet of one shard stayed in it from its start. The planner now looks at the gap itself.
- A crowded deep end kept a step from moving up, though the move changes nothing there. Only the levels that it passes are judged now.

Mending the second alone changed nothing. With both, `TestADroopShareThatNeedsHeatersIsPaidInFull` was paid in full in 17 plays of 18: its six traces, at three commits.
The other had an error of 3.6%, which we have not traced. It is `small,slow-fall` under order 1, and is marked.

Attacked: a second reader played tests again with weak batteries, in simulation only, and found [C1180](C1180-a-tiny-droop-region-with-weak-batteries-is-short.md).
The mending of the dent was attacked on real processes, in a lone shard of 300 homes that needs its heaters. Its plans stayed within 105% of the line at every level. Its pay was not judged.
