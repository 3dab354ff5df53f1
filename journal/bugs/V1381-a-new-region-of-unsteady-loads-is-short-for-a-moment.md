# V1381: a new region of unsteady loads is short for a moment

Fixed: such loads no longer take the room first.

- **Found by** `TestStaircaseSchedules/product/17`, under order 1, with the fix to C1180 on top of a6d59626. It has passed since later commits changed its course.
- **Symptom.** The north sold 63 kW of `nordic-ffr`, and had few batteries. At 1.28 s, before any dip, it was 1,035 W further under 97% than the check allows, for 70 ms.
- **Cause.** Loads that drew far under their ratings had taken shares as the region started. Their headroom of about 11 kW held it near 86%.
  At 1.28 s a car that drew 1.4 kW of 7.4 made way, and a battery took the first of its room 80 ms later. That is the open part of [V805](V805-refilling-an-emptied-region-is-late-or-short.md): in a full ceiling, each exchange takes a load away first.
- **Found again** by `TestProductSchedules/2874754`. Three loads that were heard in the first second held 12 kW of headroom, and the region stood at 84% until their next check-ins, with five times its share on offer.
- **Fix.** While over a tenth of a shard's homes hold no plan, a load whose headroom is large, or would displace plans, gets a new share only once it has been recalled. By then thriftier homes have been heard. That was already the rule in a dip.
- **Test.** `virtual.TestANewRegionOfUnsteadyLoadsIsNeverShort`.

| who waits for a recall | its fleets that fall short | V805's test: the sum of its shortfalls, in each of three orders |
|---|---|---|
| nobody, in calm | 23 of 72 | 23 to 29 kW |
| loads with large headroom, always (on an earlier tree, where 10 of 48 fell short) | 3 of 48 | |
| those too whose headroom would displace plans, always | 0 of 72 | 52 to 66 kW |
| **the same, only while homes are still to be heard** | 0 of 72 | 31 to 38 kW |

Where thrifty homes are too few, every wait lengthens a gap, and so the rule is kept to the time in which it can help. There it costs a second as the region starts. It does not cure [V1192](V1192-unsteady-loads-under-droop-fill-late.md).
