# V1192: under droop, a new region of unsteady loads stays short for some seconds

Mended but for moments. On a line that takes cars, 29 of 72 fleets fell short, and now 5 do: [three causes](../thrift.md#three-more-causes) are gone. That page says what forces the rest.
`virtual.TestUnsteadyCarsFillALineThatEases` passes under four of orders 1 to 6. Under the other two, one fleet is 866 W too short for 0.2 s. So it keeps a mark, for one car at most.
[Droop takes no cars](../admission.md), and its test below now has heaters in their place, and passes.

- **Found by** `TestFaultSchedules/28`, at 837baba6.
- **Symptom.** With no fault and no dip yet, the north stood at 128 kW of 140 for over 11 s, with 268 kW on offer. That was reported.
- **Cause.** Not fully traced. Every load's draw was unsteady, and the 13 with shares drew 10.4 kW under their ratings, which the ceiling counts. That is [V805](V805-refilling-an-emptied-region-is-late-or-short.md)'s kind.
  In the marked test's seed 23, loads that drew far under their ratings took shares as the region started, with 17 kW of headroom in 210 kW. They leave one at a time, each at its own check-in. The room that one frees goes to the next heater that fits, and is too little for a car that is near its rating. So after 15 s the headroom had not fallen.
  It is not [C1180](C1180-a-tiny-droop-region-with-weak-batteries-is-short.md)'s cause, and that fix does not cure it.
- **Test.** `virtual.TestUnsteadyLoadsFillARegionUnderDroop` is marked. About a quarter of its 24 fleets show a shortfall in calm, so it does under each of orders 1 to 4.
