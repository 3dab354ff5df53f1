# With most homes dark, the check passed

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** For 90 s after 70% of homes lost power, `prearm status --check` passed, and a dip got a third.
- **Cause.** Their plans count until their leases end, and a shard is silent only when it hears hardly anyone.
- **Fix.** A region warns, as `devices_overdue`, once over a fifth of its ceiling is with homes that have missed two check-ins. The figure is `overdue_w` and `prearm_region_overdue_watts`, and the alert is `PrearmDevicesOverdue`.
- **Tests.** `virtual.TestLosingMostOfTheHomesFailsTheCheck`, which failed before, and a new row of `deploy.TestEachTroubleFiresItsAlertsAndNoOthers`.
- **Run again.** That is the review's case: a minute on, there is a warning.
- **Cost.** Homes that are only cut off raise it too. Nothing can show before two check-ins have been missed, 40 s by default.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change. Nothing was found.
