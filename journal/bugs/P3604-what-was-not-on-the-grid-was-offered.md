# P3604, P3615: what was not running on the grid was offered

- **Status.** Mended.
- **Found by** a tester who compared the project with reports of real equipment.
- **Symptom.** An inverter said STANDBY, 3,060 W stayed armed, and a dip got nothing (P3604). A house ran as an island at 53 Hz, and 3,060 W stayed armed (P3615).
- **Cause.** Both inverter drivers listed a few bad states, and took every other for good. No offer depended on whether the frequency could be the grid's.
- **Fix.** `sunspec.Status` passes only the values that are known to be good, for every status point of both drivers. A point that is not implemented, or has only ever read zero, says nothing. The other shipped maps already listed their good states.
  `mains.judge` drops a reading of 2 Hz over nominal or 3 Hz under, and one that has been 1 Hz out for 30 s on the side that the device does not answer. The device then has no readings, offers nothing, and says why. That covers loads too.
- **Cost.** An inverter that says SLEEPING or STANDBY is not commanded, even by its schedule, though a command might wake it. A real grid that stayed over 51 Hz for 30 s would lose the fleet for dips, and FCR-N, until it came back.
- **What remains.** An island that keeps within 1 Hz, and whose inverter says that it is connected, shows nothing by which to tell it.
- **Tests.** `TestOnlyAnInverterThatSaysItIsRunningIsFit`, in `sunspec` and in `regmap`, and `agent.TestAnIslandOffersNothing`.
