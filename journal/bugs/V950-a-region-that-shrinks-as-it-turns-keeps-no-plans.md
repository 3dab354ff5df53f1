# V950: a region that shrinks as it turns keeps no earlier plans

Fixed. A second reader found it by tracing `TestSellingSchedules/7`, which is kept.

- **Symptom.** The north turned from 63 kW of droop to 35 kW of a product of which the south still held 17.5 kW. It fell to 65%, and took 6 s to recover.
- **Cause.** Its shard's target was already 35 kW when the turn came. A plan that was renewed then could outlast the lease of the shrinking (promise 5), so `swapTo` began no swap, and the budget fell to 17.5 kW.
- **Fix.** It begins a swap in which a home keeps its plan only for the rest of that plan's lease. No plan then lasts longer than if its home had been cut off. The north's loads also needed the fix of [V800](V800-a-swap-in-calm-is-briefly-short.md).
- **Tests.** `TestARegionThatShrinksAsItTurnsKeepsItsEarlierPlans`, and `shard.TestATurnSoonAfterAShrinkingKeepsPlansOnlyForTheirOwnLeases`, which also cuts the region off.
- **Cost.** A snapshot has one more flag. Such a swap has less time than one that renews, by up to a check-in period, or by half a lease at a block's edge.

Attacked: a region halved its share and turned 1.5 s later on real processes, with no fault and with three of five nodes paused for 8 s. No heater's listed plan ran past the lease of the turn. No dip was played.
