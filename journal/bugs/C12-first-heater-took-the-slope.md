# A small region's first heater took the whole slope

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** Under droop the region stayed at 88% of its share.
- **Cause.** The staircase was sized by the part of the offers that is switched load. If the first homes heard were all heaters, they took steps that left the batteries no room.
- **Fix.** The staircase is no higher than the switched load that has been offered.
- **Tests.** `shard.TestShallowStepsDoNotKeepATinyRegionShort` fails on the old code.
- **Run again.** `TestSmallRegionsStayWhole/5225` is kept, and passes under orders 1 to 3.
- **Cost.** The first loads to be heard get deeper steps.
- **Attacked.** Only its schedule, which still passes under order 2.
