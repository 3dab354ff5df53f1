# O520: a test that was stopped is filed as played

Open. No time yet.

- **Found by** a tester of homes and their connectors.
- **Symptom.** After `prequalify stop`, the running command slept on, wrote the grid operator's file with 0 MW for 11 minutes, and ordered the next test. A rerun skipped it. The same followed a real 49.895 Hz at the home, which the meter read as 49.905.
- **Cause,** as read. `checkUndisturbed` looks only for the meter's events, and counts homes with any report.
- **Test.** `virtual.TestATestThatWasStoppedDoesNotCountAsPlayed` is expected to fail.
