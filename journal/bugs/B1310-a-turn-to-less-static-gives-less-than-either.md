# B1310: a block that turns droop into less static gives less than either contract

Open. No fix has been tried.

- **Found by** a tester of the core, on five real nodes with simulated batteries and no fault, in three runs of three.
- **Symptom.** A block turned 600 kW of `droop` into 300 kW of `static`. A dip to 49.65 Hz came 9 s into it, where each contract asks for 300 kW. It got 288 kW in one run and 284 kW in another, with pay factors of 0.68 and 0.43. A drawn trace, under a shorter lease, had a factor of 0. A dip 35 s into the block was paid in full.
- **Cause,** by reading. `decision.want` and `decision.overfull` go by total watts. While the plans are over the new share, a home that checks in gets less of the step than its line gave at that depth. `Chart.bandFor` allows only the lesser of the two whole contracts.
- **Test.** None.
