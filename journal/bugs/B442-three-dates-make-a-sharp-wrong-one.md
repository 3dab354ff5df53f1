# B442: a report's dates can overlap in a sharp one that is wrong

Fixed.

- **Found by** a tester of suspected faults, who traced `TestRebootSchedules/7300020`. It has not been played on real processes.
- **Symptom.** The meter had been 20 s fast, and a true recording replaced its trace. A sound home's report was dated sharply, and 20 s late. By reading, a dip at that time would have been given the report.
- **Cause.** `Map.redated` tests a bare timestamp against the replaced stretch, and `Placer.locate` adds the uncertainty only afterwards. So one of three dates, just past the stretch's end, was not widened, and `dateOf` overlapped it with the others.
- **Fix.** `Map.LocateAbout` dates the whole interval that a timestamp can stand for. The same mistake was at each change of the meter's clock: a date just before one could truly lie after it, by the other clock.
- **Tests.** `settlement.TestTwoSoundDatesNearARecordingsEndStillAllowTheTrueTime` and `TestADateThatMayLieBeyondAChangeOfTheMetersClockAllowsTheTrueTime` failed before.
- **Cost.** A report from within its own uncertainty of such an edge needs its shape to be placed.
- **Attacked** after the last fix, by another, by reading only. Nothing was found.
