# K23: a recording with a hole is scored if it is cut there

Fixed.

- **Found by** a tester of suspected faults.
- **Symptom.** The hole was 40 s long, and ended just before a dip. As one file, the statement did not close without a reason. As two, it had a pay factor of 1, and closed.
- **Cause.** In `Revision.Chart`, the start of any import vouches for the hole before it. `TestOnlyARecordingsStartMayComeJustBeforeAScoredEvent` demands that of a recording which follows a live trace.
- **Fix.** The books no longer note where an import began. The score depends on the samples, and not on how they were divided among posts.
  A hole that ends under 5 s before an event leaves it unscored. A recording is excused only if the trace has nothing in the hour before it, which is as long as an event is ever taken to run unseen.
- **Test.** `settlement.TestARecordingIsScoredAlikeThoughItIsCutAtItsHole` failed before.
- **Checks changed.** That older test's row demanded the bug, and now demands no score. A new row has a hole of an hour. The test of the deleted list's upgrade went with the list.
- **The first fix cost too much.** A tester imported three recordings, 20 minutes apart, and each began 2 s before its dip. The last release scores all three, and that fix scored only the first.
- **So the homes are asked.** The hole matters only if it hides a dip that ended under 5 s before the event. Every home reports every dip, in order. A recording is scored if at least three homes have reported the event, and too few to make a missed dip have a report that may be of such a time.
  `settlement.TestTheHomesSayWhetherARecordingBeganTooLate` has each case.
- **But not about a hole of a minute or less.** Attacked: a second reader found that the first tester's recording was scored again. Line 97 of the promise check gives a trace with a gap no pay factor, and has no exemption for a gap that hides nothing.
  On real nodes that recording is now unscored, in one file and in two. `TestNoTestimonyExcusesAGapInARecording` failed before. The minute is a judgement: a longer hole is taken for the time between two recordings, as samples cannot tell the two apart.
- **Cost.** Settling such an event reads the reports of the hole, up to an hour. One with fewer than three reports has no pay factor until those seconds are imported.
  A hole of over an hour is excused whatever the homes say, as the start of the whole trace is.
