# H890: a home that starts on a failed card sends no report

Fixed.

- **Found by** the developer who mended [H534](H534-a-failed-card-never-reports.md), in the device's test rig.
- **Symptom.** The home answers a dip on its fallback, and never sends the report.
- **Cause.** The device waited for its boot count to reach the disk. But a disk that takes no write is only an old disk at each start, which the nonce and `restart` already allow for.
- **Fix.** That wait is gone for the requests of a failed disk, which ask for no plan and name the version that is on disk. Nothing that is sent has changed its layout.
- **Tests.** `device.TestAHomeThatStartsOnAFailedDiskStillReports` and `TestEveryStartOnAFailedDiskReportsOnceAndDrawsNoPlan`, with a real shard, fail without it.
- **Run again.** A real agent started twice on a state file that it could not open. Both of its records said `missing` before, and now have its energy to 1%.
- **Cost.** One more round trip in each start after the first. A report is lost if the home loses power before it is saved.
- **Attacked** on real processes, with a read-only folder and with a state that cannot be read. Each start reported its dips. A restart in a dip loses the energy before it, even after `SIGTERM`: 5,423 J were saved of 7,346.
