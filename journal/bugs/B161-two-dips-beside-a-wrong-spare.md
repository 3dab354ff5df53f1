# Two dips in one cut were misstated beside a spare with a wrong clock

- **Status.** Fixed: [the trace has one clock](../one-clock.md). The rest of this page is from before that.
- **Found by** a tester of the fix of [B150](B150-kept-dip-just-after-the-cut.md), in virtual time. It is older than that fix.
- **Symptom.** A meter ran on through a cut with two dips of 10 s, 7 s apart. A spare that was 3 s fast saw the first, and stopped between them. They became one event of 24 s, and nothing said so.
  If the spare's clock stepped during the cut, an event could have the wrong length, or a dip be missing, and later ones with it.
- **Cause.** Each rule for two meters moves or drops samples by one other clock, and nothing looked at the events that came of it. Here the first dip was 3 s late by the spare's clock, so the second, by the meter's, was within the 5 s that join two dips.
  A spare that steps has several clocks in one cut.
- **Fix.** The backlog's clock never jumped, so it says what truly came when. `settlement/backlog.go` tries the post on a copy, dates each event by that clock, and compares.
  A dip that is no event, or several, or has the wrong length, is put in whole by one clock, in the place of calm and of its own samples. If a dip is still over 2 s out, the post is refused, and the meter keeps its recording ([B124](B124-slow-spare-leaves-no-room.md)).
- **Tests.** In `refmeter`: `TestTwoDipsInACutAreTwoEventsBesideAFastSpare`, `TestEachDipInACutIsOneEventThoughTheSparesClockSteps`, `TestADipBeforeASparesClockStepsHasItsLength` and `TestADipInWhichTheCutEndsIsOneEventThoughTheSparesClockHasStepped`.
  Also `settlement.TestABacklogIsTakenOnlyIfEachOfItsDipsIsThenOneEvent`, of 500 drawn cuts with several spares. Each fails without this fix and B124's.
- **Run again.** The 95 kept clock and reboot schedules pass in order 1. In virtual time, 2,400 hard mixes of dips, starts, stops and steps, each played twice. The first 600 are those that found the bug.

  | | right | wrong, with an error and a recording | wrong, with no recording |
  |---|---|---|---|
  | before | 1,804 | 0 | 596 |
  | now | 2,380 | 20 | 0 |

  Eight of those that are now right have two dips under 5 s apart, which are one event. One mix went from right to a dip that is set aside.
  There the spare was slow by just the time between the dips, so its part of the second lay on the first.
  On five real nodes with 600 homes, once, with both meters played through the API and the spare 3 s fast: two events of 10.0 s, with no report unplaced or missing, and energy within 0.7% of a run with the clocks alike.
  The second event's pay factor was 0 in both runs, which was not traced: it begins 7 s after the first ends.
  Of 1,500 drawn dips with gentle slopes, and noisy sensors up to 10 mHz apart, none was refused or stated twice. Without the fix 27 were refused.
- **Cost.** A backlog with a dip copies the meter's books once or twice. A dip that is fitted in by the spare's clock has that clock's date. One that is refused holds back later ones for a minute.
- **What failed.** B150's move let some of those backlogs in, but then stated a dip twice ([B160](B160-dip-moved-after-its-start-was-taken.md)).
  First forms of this fix overwrote the start of a dip that had been taken before the cut, and stated a dip twice when it was posted again. The mixes showed both.
- **Left at the time.** A spare whose clock is set back can join two dips by its own posts. The backlog is then refused and set aside, since only moving an event would part them. If no other meter saw them, nothing says so.
  `refmeter.TestTwoDipsAreTwoEventsThoughASpareSetsItsClockBackBetweenThem` was expected to fail.
- **Attacked,** on real nodes and by test. That found [B180](B180-backlog-overwrote-a-sound-spare.md), which this fix caused, and [B181](B181-long-kept-dip-posted-in-parts.md).
  - On real nodes, a dip was fitted into an event that had two revisions and an exclusion. It kept its number and the exclusion, and the first revision's records were the same bytes from each node. That revision's `series.csv` changed, since it is drawn from the trace as it now is.
  - 1,200 new mixes in virtual time had long dips, or a reboot or a step of the first meter's clock in the cut. None that was right before the fix is wrong.
  - On a loaded machine, a backlog took 0.02 to 0.04 s with a year's samples in the books, and 0.16 to 0.5 s with full books. The most was for 32 dips.
  - The pay factor of 0 is true of the fleet. By the homes' own history, 320 of 370 kW was still off from the first dip when the second began. So the response was early, and the score penalises that.
  - The lock that orders the posts in `dipsInACut` loosened nothing. But `cutOffBesideASpare` had none, and four of its tests failed under `-race`, each in the sixth or seventh play in one process. The lock is now in `postTo`, for all.
