# Replacing part of a slow meter's run left every record unplaced

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** The guide's cure worked only if the recording covered the meter's whole run.
- **Cause.** While any of a run's samples were left, its readings dated reports by its slow clock, even in the stretch that now had the recording's.
- **Fix.** Once the meter's clock has been set, and a node's clock shows by how much, a date in a replaced stretch may have either time. The report's shape then places it.
- **Tests.** `apiserver.TestReplacingASlowMetersRecordingOfADipPlacesItsReports`, which failed before.
- **Run again.** That test is the review's case.
- **Cost.** Dates in a replaced stretch are loose after any later step of over 0.4 s, so a faulty sensor's report there may be `unplaced`. So may those of two like dips that are closer than the step. The meter's clock must be set before settling.
- **Attacked.** By reading, and by the review's test. Nothing was found.
