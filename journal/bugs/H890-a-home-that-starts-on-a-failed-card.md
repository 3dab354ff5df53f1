# H890: a home that starts on a failed card sends no report

Open. No fix was tried.

- **Found by** the developer who mended [H534](H534-a-failed-card-never-reports.md), in the device's test rig.
- **Symptom.** The home answers a dip on its fallback, and never sends the report.
- **Cause.** The protocol's first rule is that the boot count is on disk before the first request. A fix needs a way to report that uses no boot count.
- **Test.** `device.TestAHomeThatStartsOnAFailedDiskStillReports` is expected to fail.
