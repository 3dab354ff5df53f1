# V1381: a new region of unsteady loads is short for a moment

Open. No fix has been tried.

- **Found by** `TestStaircaseSchedules/product/17`, under order 1, with the fix to C1180 on top of a6d59626. It has passed since later commits changed its course.
- **Symptom.** The north sold 63 kW of `nordic-ffr`, and had few batteries. At 1.28 s, before any dip, it was 1,035 W further under 97% than the check allows, for 70 ms.
- **Cause.** Loads that drew far under their ratings had taken shares as the region started. Their headroom of about 11 kW held it near 86%.
  At 1.28 s a car that drew 1.4 kW of 7.4 made way, and a battery took the first of its room 80 ms later. That is the open part of [V805](V805-refilling-an-emptied-region-is-late-or-short.md): in a full ceiling, each exchange takes a load away first.
- **Test.** `virtual.TestANewRegionOfUnsteadyLoadsIsNeverShort` is marked. A tenth of its homes are batteries, and 6 to 10 of its 24 fleets are short under each of orders 1 to 7. There the shortfall can pass 10 kW, and last for seconds.
