# B250: a shape moved a report outside its date

- **Status.** Fixed.
- **Found by** CI's replay of `TestRebootSchedules/9601926`, under order 2 at d2704111.
- **Symptom.** For 0.3 s, the fleet was scored on 2 kW that a heater had yet to shed.
- **Cause.** The heater's sensor read 50 mHz high, so it crossed a shallow dip 0.8 s late. The meter had been down, so its date counted as poor, though the clocks bounded it to 171 ms.
  A poor date is widened by 0.5 s to find its event. The best guess at the crossing was then taken from that wider span, and came 0.23 s before the earliest time that the clocks allowed.
- **Fix.** The shape moves a report only within its date, as it already did for a good one. Which event a report is in does not change.
- **Test.** `settlement.TestAShapeMovesNoReportOutsideItsPoorDate` failed before. The run passes at that commit with this change alone.
