# C239: loads that can only switch give too much, if their draws rise together in a cut

- **Status.** Open. It is what is left of [C230](C230-a-load-sheds-more-than-its-plan.md).
- **Symptom.** A region of heaters alone is cut off, and every heater then draws 14% more. A dip before their leases end gets 114% of the contract, with 101% reported. If half of them rise, it gets 106 to 109.5%.
  The same holds for cars that rise by less than 6 A, and for chargers that do not report their current. Draws that wander independently seldom show it.
  One did in `TestHarshSchedules/4110017`, by 0.13%: a hand-over had filled the ceiling to 104.98%, and one car drew 4.6% over its plan, which is too little for it to report.
  [Room for that under the ceiling](../varying-loads.md#room-under-the-ceiling) has mended that, for rises of up to 2% of the contract (`TestAHandOverLeavesRoomForSilentHeatersToDrawMore`).
- **Cause.** A relay sheds all or nothing, promise 1 makes it shed, and no server can take another home's plan away in a cut.
- **Test.** `virtual.TestCutOffHeatersWhoseDrawHasRisenKeepUnderTheCeiling` is expected to fail.
- **Attempts.** See [loads whose draw varies](../varying-loads.md#relays).
  The best is a [lot whose tickets the shard deals](../varying-loads.md#dealt-lots). It passes the test unchanged, and gave 97.5 to 105% in 24 runs, against 106 to 117% without it.
  But in each, 2 to 12 heaters did nothing under a valid plan, which breaks promise 1. It is kept as the variant `dealt-lots`.
- **The limit.** In a region of relays alone, [no rule in the home](../varying-loads.md#no-rule-in-the-home-can-be-sure) keeps to 97 to 105% for every pattern of rises, even without promise 1.
