# V5601: a slow load waits for cover that its own step prevents

- **Status.** Mended
- **Found by** a fault schedule, Selling 2874750, under one order of fourteen. No promise is broken.
- **Symptom.** A region of 31.5 kW turns to `droop` just before a dip. From the last release it rests at 95.8% for 48 s, with 55 kW of batteries to spare. A car then withdraws, and for 0.35 s the region is 388 W further under 97% than one home's rating excuses.
- **Cause.** The car is too slow for `droop`, and holds a step of 7,360 W at level 18 only until others can take it over. `planner.HandOver` lets it go once the region has 98%.
  But that step needs 12,267 W of line, and the batteries' 20,808 W fill the rest of the ceiling to the watt. Any other load would move deeper. This one was renewed as it stood, so the 98% never came.
- **Fix.** Its step moves deeper as any other's does. That needs no room above the ceiling.
- **Test.** `planner.TestALoadThatWaitsToHandOverLeavesRoomToCoverItsRegion`.
- **Cost.** Such a load starts at a slightly deeper dip while it waits.
