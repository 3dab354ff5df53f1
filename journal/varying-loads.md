# Loads whose draw varies

**The problem.** A charger or heater shed all that it drew, and was counted by its plan ([C230](bugs/C230-a-load-sheds-more-than-its-plan.md)). Cars that took plans during a soft start gave 277% of the contract.

All figures are simulated, with 600 homes.

| the dip got | all cars rise | half the cars rise, in a cut | all heaters rise 14%, in a cut |
|---|---|---|---|
| before | 135% | 164% | 114% |
| a load says at once that it has outgrown its plan, and gets its whole draw or nothing | 101 to 105% | no help | 114% |
| and refuses to shed meanwhile: **dropped** | the same | 78% | **0%**, with 101% reported |
| or a car is turned down by its plan's watts: **chosen** | 101 to 103% | 97% | 114% |

With every load wandering in a mixed fleet that had been cut off for 65 s, six seeds got 98 to 101%. Rises are mostly taken off and falls are not, so a cut-off fleet of cars alone would tend to be short, as it is when cars leave.
One fault schedule in three draws such loads.

**Turning a car down.** Most chargers take a limit in amperes for each phase, and power does not show the phases: 7 kW is 32 A on one, or 10 A on three. A wrong guess sheds nothing.
So the driver asks for the current, and scales it. With no current, or under the 6 A that a car needs, it pauses the car: too much is safer than too little.
The device and the planner did not change. It was tried against an emulator, and no real charger.

**The checker** allowed true power 5% of the switched load on top of 105%, and blamed any load that was 5% over its plan. The first hid breaches. The second, with promise 1, asked a relay for the impossible.
It holds the sum to 105%, and excuses a load only if its draw rose after it asked for the plan, and it has no nearer setting.

## Relays

[C239](bugs/C239-relays-that-rise-together-in-a-cut.md) is open. Take two worlds that are the same until a cut, after which the heaters of one draw 14% more. If every planned relay sheds, the two dips differ by 14%, and 97 to 105% is only 8% wide.
So no planner can serve both.

| | |
|---|---|
| Count a relay at the most that it has drawn | Not built. These heaters had never drawn more, so it changes nothing |
| Count it at its rating | Not built. The region could arm only 0.88 × 105 = 92%, all the time |
| An outgrown relay sheds by lot, with a chance of its plan over its draw | Tried in the simulated heater: 97, 100.5, 103, 105.5, 105.5 and 106.5% in six seeds. The mean is right, and the spread would shrink in a large fleet. But half of these miss, and a home that does nothing under a valid plan breaks promise 1. Dropped |
| The same, with tickets that the shard deals | [Built](#dealt-lots): 97.5 to 105% in 24 runs of 24. It still breaks promise 1. It is the option to take if that promise is ever reworded |

### Dealt lots

The first lot missed because each relay drew alone, and 0.2 MW takes only about 90 heaters. But a shard can prepare the lot before the cut.
In [`dealt-lots.patch`](../experiments/variants/dealt-lots.patch) each heater's plan carries one of 128 tickets, dealt so that the planned watts below any ticket are in proportion to it.
A relay that has outgrown its plan sheds only if its ticket, as a part of 128, is under its plan over its draw. So the shard need not know how far draws will rise.
We first meant to use the restore slot as the ticket, since that is spread evenly and is on the wire already. But a shard may choose between only two slots for a home.

Each cell is 12 seeds of the marked test's scenario, under order 1 (`TestLots` in the patch). Heaters rise by 14%.

| | all rise | half rise | within 97 to 105% | runs that break promise 5 | and promise 1 |
|---|---|---|---|---|---|
| every relay sheds: **kept** | 113.5 to 117% | 106 to 109.5% | 0 of 24 | 24 | 0 |
| each draws its own ticket | 91.5 to 109% | 94.5 to 106.5% | 16 | 6 | 24 |
| the shard deals them | 99.5 to 103.5% | 97.5 to 105.0% | 24 | 0 | 24 |

Dealing helps less when half rise, because the shard cannot know which half. Two of those runs were just at the limit, so expect some other seeds to exceed it. Droop, cars and real agents were not tried.

**It was not kept.** In each run 2 to 12 heaters did nothing under a valid plan, and the checker's `act` fails each of them. To pass, that check would have to be loosened.
It also needs a new field in the plan, which released agents would not heed, and it lets a power meter that reads too high withhold a response.

The marked test passes with the patch, since it looks only at the sum. So did the assertion of `TestCutOffLoadsWhoseDrawHasRisenGiveWhatWasReported`, which was meant to guard promise 1. That test now demands `act` too, and fails with the patch.

### No rule in the home can be sure

The two worlds above assume that every planned relay sheds. Dropping promise 1 improves the odds, but gives no guarantee either.

Let each cut-off heater draw either what it did, *d*, or 1.14 *d*. Fix all plans, tickets and dice, and one moment of the dip. A home cannot hear the others, so what it gives then depends only on its own draw.
A home that gives *d* at the low draw gives 1.14 *d* or nothing at the high one, which differs by at least 0.14 *d* either way. Such homes hold at least 97% of the contract, or the world with no rise is short.
Now give each home the draw at which it gives more, and then the one at which it gives less. Those two worlds differ by at least 0.14 × 97%, which is over 13% of the contract. The band is 8% wide, so one of them misses.

That covers lots, relays that take turns, and spare plans that depend on the draw. A guarantee needs something more: homes that can hear each other in a cut, or a limit on the part of a share that relays hold.

## Room under the ceiling

A load says nothing until it draws 5% over its plan, and a hand-over plans for 104.9%. So promise 5 can break even if the load is in reach: `TestHarshSchedules/4110017` gave 220,784 W, where the limit was 220,500 W.
Each figure below is from one run, under order 1. The first three columns are `TestHandOver`'s.

| room that each shard keeps | `north`: least reserve | most in force | `handover-quarter`: least reserve, of 87.5% | 4110017 |
|---|---|---|---|---|
| 5% of its largest home | 100.0% | 104.8% | 88.0% | not finished |
| 5% of all its planned switched load | 99.1% | 103.7% | 88.3% | passes |

The first is only a better bet, since two cars can rise together. The second covers every rise that goes unreported. We had guessed that it would take 3% of the contract and leave holes in a hand-over. Here it took about 1.2%, and left none.

It is kept as the variant `draw-room`. It lost because a region of heaters alone would have a ceiling of about 100%, so no room to refill a gap while old plans are in force. It also charges for loads that cannot rise.

**Chosen: room for each load to reach its rating, up to 2% of the budget in all.** The ledger sums that headroom over its ceiling, so running responses and silent homes count too. The 2% is what lies between full pay and promise 5, so it takes nothing from a fleet in calm.
It covers every unreported rise while up to 40% of the plans are switched loads. A shard that is over its share adds the same room to its excess, so that no other share grows into it.

| | before | after |
|---|---|---|
| `TestHarshSchedules/4110017`, which is kept | fails | passes |
| wandering heaters, and a dip in a hand-over: the most that it got, in 12 seeds | 105.15% | 103.6% |
| half of the heaters rise 14%, and a third of those are cut off: 4 seeds | 104.4 to 105.75% | 104.0 to 104.97% |
| **the cost:** least reserve as 30% of the contract is handed over, with 30% of the loads unsteady, 2 seeds | 99.4 and 100% | 98.6 and 99.5% |

Simulated loads that are steady draw their ratings, and cost nothing. Real ones draw less, so expect a real fleet to give up all 2%.

Counting each load at its rating *in* the ceiling would have needed no margin, but a car at 6 A would then take five times its watts. Nor does a borrower keep the margin as it returns a loan. By reading, that would tie up most of the 3% that may be in transit, and its homes are in reach.
