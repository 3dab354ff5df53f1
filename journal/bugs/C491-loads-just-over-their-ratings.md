# C491: loads that draw just over their ratings can give over 105%

- **Status.** Mended wherever [batteries can carry the share](#batteries-first). [The rest has no fix](#why-the-rest-has-no-fix).

Plans always leave room for every load to draw 5% more. A load that has once been seen over its rating counts for 105% of it in every ceiling.
The room for the others is spent only to stay armed, and the warning `ratings_trusted` then gives the watts at stake. `shard.TestARiseOverTheRatingsKeepsUnderTheCeilingOrIsWarnedOf` tests all three.

- **Found by** a reviewer of the fix of [C239](C239-relays-that-rise-together-in-a-cut.md), by reading.
- **Symptom.** A load still responds while it draws up to 5% over its rating, and offers only its rating. A region of such loads alone would shed 105.3% in the test. By arithmetic it can reach 108%, or 110% in a hand-over.
- **Cause.** The ceiling counts the rating. The device's margin is there so that noise does not withdraw a heater which is rated at just what it draws.
- **Test.** `shard.TestLoadsThatDrawJustOverTheirRatingsKeepUnderTheCeiling` was expected to fail.
- **What failed.** Counting 105% of each rating. That takes about half of the room above the plans from every ordinary fleet, and six tests of `shard` and two of `virtual` then fail.
  Beside responses that never end the reserve fell to 92.6%, and a tiny region under droop was short for 4.4% of the time, where 3% is allowed. A droop share that grew by half was not filled in 50 s.
- **What failed next.** Played again, that cure fails eight tests of `shard`. Keeping the 5% only as room under the ceiling, where it displaces no plan, fails seven, and still leaves 95.6% beside responses that never end.
  Those fleets have batteries to spare, so this is more than selling less: they would fall under 97% where they need not. A cure needs a planner that swaps loads for batteries before the room is wanted, and that was not built.
  Counting the margin only for loads that send no telemetry is the same change, since no home in those tests sends any.
- **Not tried.** A device that refuses at one watt over its rating. It would still shed under a valid plan (promise 1), so a rise in a cut would be as before. Released agents would keep the margin, and heaters that are rated exactly would come and go with the voltage.
- **What has been mended.** Two real agents, whose heaters always drew 4% over their ratings, gave 107%. A load now counts for the most that its telemetry has ever shown, up to 105% of its rating (`TestLoadsCountForTheMostThatTheyHaveDrawnOverTheirRatings`). That costs a fleet within its ratings nothing.
  That left a rise that no request had told of. One reading over the rating now counts for the whole 5%, since it shows that the rating is no bound.

## Why the rest has no fix

Take two worlds that are the same until a cut, in which no load has ever drawn over its rating. In one they then all draw 5% more. A relay sheds all that it draws (promise 1), so the plans must serve both.
With thirteen cars of 7 kW and a share of 88.6 kW, twelve give 94.8% in the first world, and thirteen give 107.8% in the second. The same holds wherever loads' margin and plans that cannot be counted on take over eight points together, as in a hand-over.
Refusing such sales would only move the limit: a rise of 6% beats a margin of 5%. Some figure has to be believed, and the rating is the one that the operator has vouched for. So the planner prefers the world that it has seen, and says what the other would cost.

A second reader asked whether a smaller sale, or less cover, would do. The margin is spent in three cases, and we went through each.

- **Coarse loads.** The 97% and the 105% are both parts of the share, so a smaller share makes each load coarser. Like loads of *g* percent fit with their margin only at shares that are near a multiple of one. Which shares those are changes whenever a car leaves, so no sale that is checked beforehand stays among them.
- **A hand-over.** Silent homes' plans count against the 105% until their leases end, and for nothing in the 97% from then on. So their replacements must fit in the eight points between, and the speed of a hand-over is in proportion to that room.
  Whatever part is kept back for the loads, there is a cut that the whole room would have covered, and the rest does not. That too is in parts of the share, whatever its size. With less cover the hand-over does not happen, and the reserve is short for certain.
- **A gap.** It is the same sum: plans that may still be in force stand beside those that replace them.

So in each, keeping the margin breaks the 97% in a world where every rating is true. Spending it breaks the 105% only where the operator's ratings are false. The one sale that is safe in both has no loads, and batteries alone cannot carry the 180 MW that must sell.

Counting 105% of every rating was played again, and now fails 15 tests of `shard`. Small regions of loads were under the tolerance in 53% of the samples.

## Batteries first

That argument does not cover a region with batteries to spare, and there a cure exists. `experiments/variants/batteries-first.patch` lets loads stand by wherever batteries can carry the share, as they already do under `droop`. A hand-over then has no margin to spend.
Its test has 1,200 homes that sell 500 W each, and cover for 400 that are cut off. Every load then draws 5% over its rating.

| | today | with the patch |
|---|---|---|
| over the 105%, with the test's usual lease | one seed of three: 1,500 W, for 0.2 s | none |
| the same, with a lease of 30 s | none | none |
| the least that could be delivered | 100% | 100% |
| what batteries hold, of their offers | 39 to 42% | 60 to 64% |

That is not in the product, since every dip would drain the batteries half as much again.

**The product does it from a hand-over's start,** which is two check-ins into a cut, and four before the first lease ends. While batteries offer 105% of a shard's target, its loads stand by, and it keeps their margin until they have gone (`planner.Budget.batteriesFirst`). While its own homes are coming back, loads may still fill the gap.
`shard.TestAHandOverWithBatteriesToSpareTrustsNoRating` is the test above. In 12 seeds no dip could get too much, and the south kept 99.7%. Outside a hand-over the batteries hold 38 to 42% of their offers, as before.

**What failed.** With the margin kept only in the planner's marks, all three seeds were over, by up to 4.2 kW for 0.3 s. Batteries were raised while the loads that they replaced had yet to hear. So the margin now comes off the room under the ceiling too.

**Cost.** A dip in a hand-over is carried by batteries alone, where they can. Each load changes its plan twice more.

## The near misses

Keeping the margin at all times changed the course of four tests. Each had passed by chance.

| test | cause | now |
|---|---|---|
| Cover of 98.9%, where 99 is asked | Beside a cut-off region's fallbacks, a load could leave at two thousandths under the aim. The reserve wandered from 98.94 to 99.15% | The aim begins two thousandths higher |
| Load returning 8.02% over an even ramp | The worst of 30 seeds was 8.1% without the margin too | Spans count as crowded from 97% of even. The worst of 60 seeds is 7.6%, from 8.0. That is a small gain: 102%, 104% and two other weights gave 8.0 to 8.9 |
| 96.8% of the line at half depth | A heater at a shallow step ended its turn while the batteries were full, and the deeper steps moved up only at their check-ins | It keeps its share while it would leave such a dent |
| 900 W a home could not be sold | The test's batteries had drifted under what that needs | The test judges the sale by their offers, and demands the 97% either way |
