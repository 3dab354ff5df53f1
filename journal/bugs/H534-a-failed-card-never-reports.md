# H534: a home whose card has failed never sends its report

Open. No time yet.

- **Found by** a tester of homes and their connectors.
- **Symptom.** The home answered a dip under its plan, and stayed on line. Its record was `missing`.
- **Cause,** as read. `Device.Tick` sends nothing until its state is synced.
- **Test.** `device.TestAHomeWhoseDiskHasFailedStillReports` is expected to fail.
