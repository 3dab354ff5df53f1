# K23: a recording with a hole is scored if it is cut there

Fixed.

- **Found by** a tester of suspected faults.
- **Symptom.** The hole was 40 s long, and ended just before a dip. As one file, the statement did not close without a reason. As two, it had a pay factor of 1, and closed.
- **Cause.** In `Revision.Chart`, the start of any import vouches for the hole before it. `TestOnlyARecordingsStartMayComeJustBeforeAScoredEvent` demands that of a recording which follows a live trace.
- **Fix.** The books no longer note where an import began. The score depends on the samples, and not on how they were divided among posts.
  A hole that ends under 5 s before an event leaves it unscored. A recording is excused only if the trace has nothing in the hour before it, which is as long as an event is ever taken to run unseen.
- **Test.** `settlement.TestARecordingIsScoredAlikeThoughItIsCutAtItsHole` failed before.
- **Checks changed.** That older test's row demanded the bug, and now demands no score. A new row has a hole of an hour. The test of the deleted list's upgrade went with the list.
- **Cost.** A recording that begins under 5 s before its event, and within an hour of other samples, gives no pay factor until those seconds are imported.
- **Attacked** after the last fix, by another, on real processes. Three recordings were 20 minutes apart, and each began 2 s before its dip, as the promise check's do. The last release scores all three, and this scores only the first. A closed statement keeps its pay factor through the upgrade, and an open one loses it. The guides and the command's help now ask for 5 s.
  By reading, a hole of over an hour is now excused within one recording too, and after a live meter if the wall clocks are trusted.
