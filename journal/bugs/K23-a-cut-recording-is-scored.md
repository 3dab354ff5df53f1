# K23: a recording with a hole is scored if it is cut there

Open. No time yet.

- **Found by** a tester of suspected faults.
- **Symptom.** The hole was 40 s long, and ended just before a dip. As one file, the statement did not close without a reason. As two, it had a pay factor of 1, and closed.
- **Cause,** as read. In `Revision.Chart`, the start of any import vouches for the hole before it. `TestOnlyARecordingsStartMayComeJustBeforeAScoredEvent` demands that of a recording which follows a live trace.
- **Test.** `settlement.TestARecordingIsScoredAlikeThoughItIsCutAtItsHole` is expected to fail.
