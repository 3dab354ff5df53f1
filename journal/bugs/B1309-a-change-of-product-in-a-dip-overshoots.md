# B1309: a block that changes the product in a dip halves a sound fleet's pay

Open. No fix has been tried.

- **Found by** a tester of the core, on five real nodes with simulated batteries and no fault, in three runs of three.
- **Symptom.** A dip ran across the start of a block, which turned 200 kW of `static` into 100 kW of either upward FCR-D. The response rose from 102% to 105% of the larger contract, and the pay factor was 0.50. A block that only halved the share was paid in full. So was one of 200 kW of FCR-D, whose tolerance is wider.
- **Cause,** by reading. The old responses run on, and `Shard.beside` leaves the new product's plans the room up to the ceiling. `decision.tolerated` puts covering the new budget before the 103% of [K59](K59-a-dip-in-a-hand-over-lost-pay.md). Homes that take those plans respond at once. `Chart.bandFor` allows only the larger of the two contracts, with its own tolerance.
- **A lead.** It showed once with `static` alone, when a share fell and then rose within one long dip.
- **Test.** None.
