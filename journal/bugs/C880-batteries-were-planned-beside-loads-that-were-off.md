# C880: batteries were planned in full beside loads that were still off

Fixed. A sweep of new seeds found it in `TestProductSchedules/7100012`, at d3d3cc4f under order 1: the north had 45,668 W in force, where 44,890 W were allowed.

The north turned to a smaller share of FCR-D, which only batteries may serve, while 15 kW of its loads were still off after a timed response. A shard that is over its target gives its plans to the homes that come back last, so that the sum falls with the responses.
Loads can hold no plan of that product, so batteries got the whole share, and kept it as their own responses ended. The ledger's ceiling was right to the watt. [V13](V13-a-second-change-of-product-keeps-no-plans.md)'s fix had no part in the breach: nothing was kept.

The ledger now sums such loads' responses. Batteries plan for no more than keeps the sum within the greater of the ceiling and the responses, and one load. That costs reserve until the loads are back, and it is reported.

The schedule passes at d3d3cc4f with this fix alone, and is kept. `TestARestedBatteryGivesUpWhatLoadsThatAreOffStillTake` tests the rule, and `TestBatteriesLeaveRoomForLoadsThatAreStillOff` that it cuts no further than it must.
A first try left no room for one load, and was up to 2 kW shorter than the responses force.

Where no other share grows, a shard still uses its leeway beside those loads, as before. No run has broken the limit that way, but we have no proof that none can.
