# Restoring load

**Today** each plan names one of 128 slots of 350 ms. After a release the home restores its load in that slot, and each shard keeps the watts in its slots even.
A fleet of 4,800 homes comes back at 2.3 to 2.4% of the contract a second, where the limit is 2.5.

**The problem.** All load must be back within 45 s, and no faster than 2.5% a second on a 10 s mean. Plans may stand at 105%, and a perfect ramp
of that is 2.33% a second. So only 7% is left for chance. `TestScenarios/dip-as-it-heals` showed it: 2.6 to 2.8% a second, and one run in seven failed even
the 2.75 that small fleets were then allowed.

| option | |
|---|---|
| each home draws its delay, or takes it from its id | Even in homes only on average, and not in watts: a charger weighs ten times as much as a small battery's share. In 4,800 homes the busiest 10 s are up to a fifth over the mean. |
| a delay by the order of enrolment | Even in homes. But the planner arms only some of them, for different watts. Not built. |
| plan for less than 105% | The room is what [the hand-over](hand-over.md) and [fresh power](fresh-power.md) use. Not built. |
| **the shard deals slots by watts** | Chosen. It costs one byte in a plan that has watts, and 4 kB in each shard. |

**How a slot is chosen.** [The ledger](../internal/core/ledger/restore.go) sums planned watts in a binary tree over the slots. A grant takes the lighter half of the window, then the lighter
half of that, and so on. That evens out every stretch of time, even in a shard with fewer loads than slots. A device keeps its half until that is heavier by a
two-hundredth, so a large shard's plans stay still. A car draws again about 2 s after it is handed back, so chargers are counted six slots later, and also spread among themselves.

**The ceiling.** A silent home leaves the ceiling at the end of the latest slot of any plan under which it may be responding. After a restore from backup that is not known, so it is the last slot.

**The price.** A stolen node could put every home in one slot. It could already end every response at once, by the sustain time.
The fallback has no plan, so its delay still comes from the id.
