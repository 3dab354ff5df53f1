# V1192: under droop, a new region of unsteady loads stays short for some seconds

Open.

- **Found by** `TestFaultSchedules/28`, at 837baba6.
- **Symptom.** With no fault and no dip yet, the north stood at 128 kW of 140 for over 11 s, with 268 kW on offer. That was reported.
- **Cause.** Not fully traced. Every load's draw was unsteady, and the 13 with shares drew 10.4 kW under their ratings, which the ceiling counts. That is [V805](V805-refilling-an-emptied-region-is-late-or-short.md)'s kind. It leaves 8.5 kW of the ceiling, and we did not find why nothing was planned there. Look first at the room on the line.
- **Tried.** No cure.
- **Test.** `virtual.TestUnsteadyLoadsFillARegionUnderDroop` is marked. About a quarter of its 24 fleets show a shortfall in calm, so it does under each of orders 1 to 4.
