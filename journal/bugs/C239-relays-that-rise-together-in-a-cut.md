# C239: loads that can only switch give too much, if their draws rise together in a cut

Fixed.

- **Found** as what was left of [C230](C230-a-load-sheds-more-than-its-plan.md).
- **Symptom.** A region of heaters alone is cut off, and every heater then draws 14% more. A dip before their leases end gets 114% of the contract, with 101% reported. If half of them rise, it gets 106 to 109.5%.
  The same holds for cars that rise by less than 6 A, and for chargers that do not report their current. Draws that wander independently seldom show it.
  One did in `TestHarshSchedules/4110017`, by 0.13%: a hand-over had filled the ceiling to 104.98%, and one car drew 4.6% over its plan, which is too little for it to report.
  [Room for that under the ceiling](../varying-loads.md#room-under-the-ceiling) has mended that, for rises of up to 2% of the contract (`TestAHandOverLeavesRoomForSilentHeatersToDrawMore`).
- **Cause.** A relay sheds all or nothing, promise 1 makes it shed, and no server can take another home's plan away in a cut.
- **What failed.** See [loads whose draw varies](../varying-loads.md#relays).
  The best is a [lot whose tickets the shard deals](../varying-loads.md#dealt-lots). It passes the test unchanged, and gave 97.5 to 105% in 24 runs, against 106 to 117% without it.
  But in each, 2 to 12 heaters did nothing under a valid plan, which breaks promise 1. It is kept as the variant `dealt-lots`.
- **The limit.** In a region of relays alone, [no rule in the home](../varying-loads.md#no-rule-in-the-home-can-be-sure) keeps to 97 to 105% for every pattern of rises, even without promise 1.
  We took that to mean that there was no cure. It shows only that one of the two figures must go, and a shortfall can be reported truly.

## The fix

Every ceiling counts a switched load at its rating, at the level of its step (`Account.Reach`). The floor still counts its plan, and every relay still acts. The margin of 2% is gone.

By itself that would leave a mixed fleet short. So once headroom displaces plans, shares go first to batteries and to the loads nearest to their ratings (`planner/thrift.go`). Three more things had to follow:

- A wasteful load leaves *before* it is replaced, since nobody can have its room until then. Without that, `TestFaultSchedules/9` and `TestHarshSchedules/34` stayed short.
- A step's level goes by its rating, or an offer of 1 W could take thirty ratings from the batteries.
- A lender counts displaced watts as filled, or its loans never come home.

The seller is told beforehand. `unsellable_w` is left out of the offer by which a sale is previewed or refused, and `region_exhausted` names the cause. It errs on the safe side: in its test, 120 kW were called sellable and 137 kW could be armed.
The first estimate counted on all of the batteries' offers, which the planner does not use, and that share was armed to 93%.

- **Tests.** `virtual.TestCutOffHeatersWhoseDrawHasRisenKeepUnderTheCeiling` passes with its limits unchanged. `TestNoRiseInACutBreaksTheCeiling` and `shard.TestWhatIsCalledSellableCanBeArmed` are new.
  The checker had judged true power only against the whole share, and passed a shallow dip that got 108%. It now counts what a load would shed in every sum, at every level.
- **Cost.** Heaters alone, at 88% of their ratings, arm and report 90% of any share. Cars alone that charge slowly arm far less. Batteries carry more of a mixed fleet's duty.
- **What is left** is a load that draws over its rating: [C491](C491-loads-just-over-their-ratings.md).

## Attacked

On real processes, 97% of what was called sellable was sold: it was armed to 98.7% under droop, and to 100% under static.
Whatever else still went by raw offers was wrong: [C561](C561-a-share-was-divided-by-raw-offers.md), [C562](C562-a-loan-went-where-it-could-not-be-filled.md), [C563](C563-a-short-region-lends-nothing.md) and [C565](C565-forecast-and-console-showed-the-raw-offer.md). The estimate itself leapt: [C564](C564-one-home-made-a-tenth-unsellable.md).
