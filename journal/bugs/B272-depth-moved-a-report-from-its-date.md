# A sensor that read high had its report paid in the wrong event

This page's rule has since been replaced by a wider one: [depth chooses no event](../placing-index.md#depth-and-polls).

- **Status.** Fixed by c2bfe185, whose title calls it B270.
- **Found by** `TestRebootSchedules/5200016`, under order 1 at e32a87c7.
- **Cause.** The meter had rebooted, so a report's date was known only within 39 s, and its shape chose the event. Its sensor read 0.15 Hz high, which made a dip to 49.6 Hz look just like the one to 49.75 Hz, 20 s earlier.
  The date as told was right to 0.1 s.
- **Fix.** If the date as told, and the length, fit a deeper event than the depth chose, the report is `unplaced`. (`settlement.TestDepthAloneMovesNoReportFromTheEventThatItsDateNames`)
- **Not chosen.** To believe the date. A sound sensor under a clock that is 20 s fast sends the very same report, and would then be paid in the wrong event. That home now gets `unplaced` too, which is the price.
