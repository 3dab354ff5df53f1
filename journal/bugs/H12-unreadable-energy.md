# A long suspend made a state that could not be read

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** After 14 days suspended in a response of 1 MW, a device wrote a report that it could not decode.
- **Cause.** Energy has a limit on the wire, and nothing held a report to it.
- **Fix.** A report's energy stops at `checkin.MaxEnergy`, merged or not, in the JavaScript device too. Since [H2](H2-stale-reading-paid.md) the agent does not count a suspend at all.
- **Tests.** `device.TestAReportIsReadableAfterALongSuspend` and `TestMergedReportsStayReadable`, which failed before.
- **Run again.** The first is the review's case.
- **Cost.** None.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change. Nothing was found.
