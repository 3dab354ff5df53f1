# V1602: a region whose homes all stay without power is short

Open, and no fix exists: a region delivers only through its own homes, and none of them has power. It is reported. The family draws this in about one seed of 25, and the checker now knows what it forces.

- **Found by** `TestHandOverSchedules/7400008`, under every order. Seed 5100023 shows it too, so no sweep of this family can pass whole.
- **Symptom.** The east had nothing from 22.8 to 28.5 s, when no fault excused that.
- **Cause.** Every one of its homes lost power for 20 s, under a lease of 12 s. The 97% leaves out one lease after that, by when other homes should have their shares. The east had no others, and nothing that a cluster does can make a dark home deliver.
- **Not taken.** The checker could allow for all that a region's homes are unable to give. But it would then also pass a region that was sold beyond its homes.
- **Test.** That schedule is kept, as are the four below. They were marked, until the checker had [the rule below](#what-is-owed-while-a-whole-region-is-dark).

| `TestHandOverSchedules` | every home is dark | short from | until, under orders 1 to 3 | by |
|---|---|---|---|---|
| 5100023 | east, 7.5 to 26.5 s | 23.48 s | 27.69 to 28.29 s | 21,740 W |
| 8810004 | east, 5.5 to 24.5 s | 21.56 s | 25.63 to 27.03 s | 21,740 W |
| 8820004 | south, 27.4 to 47.4 s | 43.42 s | 49.19 to 49.49 s | 31,440 W |
| 8820027 | east, 4.7 to 22.7 s | 20.72 s | 22.78 s | 21,740 W |

Each begins a lease and 4 s after the power fails, lacks all that the rule asks, and ends within 2.5 s of the power's return. Each is reported, and no promise is broken.
The marks began at that moment, by the schedule's own time. They first began where the gap had been seen, but a home notes its loss of power up to 20 ms late, and 8810004 then failed by 10 ms.

## What is owed while a whole region is dark

The 97% is the condition on which a run's waits count. It leaves out only one lease after homes lose power, so the waits of these runs rightly do not count, and `deliverable_min` must go on saying so.
But no cluster can owe that power. It owes these:

1. The region's reported capacity falls as its leases end (promise 2), and the shortfall shows in every answer.
2. Other regions cover for it, as far as the contract and promise 5 allow. In 7400008 and 8820004 they borrowed 15 and 23 kW, which is the share less the room kept for two faulty sensors.
3. The region is whole again within a few seconds of the power's return.

So the system is not at fault. Nor is the drawing: a region-wide power cut is a real fault, and the only one here that tests the third demand.
The fault was in `shortfalls`, which demands that every shortfall be forced, and lacked this cause. It allowed for dark homes only while their shares may not be given to others, and took it that there are others.

**The rule.** From the end of that allowance until 4 s after a home's power returns, the region may also lack the lesser of:

- the shares that its dark homes held as they went dark, and
- 97% of its share, less what its other homes are able to give.

The first bound answers the objection above, since a region that was sold beyond its homes never had those shares. The second gives nothing to a region that has homes to spare.
Three doctored histories must fail: an oversold region in a power cut, a region with spare homes that does not use them, and one that is still short 4.1 s after the power is back. The five marks are gone, and so is that of 6200024. All six pass under orders 1 to 3.
