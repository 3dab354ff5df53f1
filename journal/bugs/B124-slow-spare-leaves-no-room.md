# A slow spare left no room for a kept dip, and that held back every later one

- **Status.** Fixed: [the trace has one clock](../one-clock.md). The rest of this page is from before that.
- **Found by** a tester of the fix of [B110](B110-kept-dip-refused-after-a-spare.md), in virtual time. It is older than that fix.
- **Symptom.** A meter ran on through a cut, and kept a dip. A spare that was 20 s slow began 10 s after it. The first meter's backlog was then refused for ever, and a later dip was no event either.
- **Cause.** By its own clock the dip is at times that the spare has used, and by the spare's it is at times from before the cut. A meter set a refused dip aside only once a later run was taken, and this one had no other run.
- **With a little room.** If by a slow spare's clock the dip began before the cut, or within 2 s after it, the event was too short, and nothing said so. On real nodes a spare that was 3 s slow made 7 s of a dip of 10 s, and 8% of the energy was not paid.
- **Fix.** The dip takes the place of calm, by any clock that has room, or else it is refused: see [B161](B161-two-dips-beside-a-wrong-spare.md), which also has the runs.
  After a minute of refusals, a meter that the cluster has taken before posts its first dip alone, and sets that aside if it is refused too.
- **Tests.** In `refmeter`: `TestAKeptDipThatASlowSpareLeftNoRoomForHoldsBackNoLaterOne`, `TestAKeptDipThatASlowSpareLeftLittleRoomForHasItsLength`, `TestAKeptDipTakesThePlaceOfCalmThatASlowSpareLeftInItsWay`, `TestAKeptDipInWhichAVerySlowSpareBeganHasItsLength` and `TestADipThatStaysRefusedIsSetAsideAndHoldsBackNoLaterOne`.
  Also `settlement.TestAKeptDipHasItsLengthThoughAnotherEventIsInItsWay`. Each was seen to fail without the fix.
- **Run again.** On real nodes, once, with the spare 3 s slow: the event has 10.0 s and a pay factor of 1, and no report is unplaced or missing.
- **Cost.** Calm samples that were posted can be forgotten. A dip that is refused for a minute must be imported by hand, even if it would have been taken later. If its recording cannot be written, it is forgotten, and the error says so.
- **What failed.** Moving the dip to the spare's clock ([B123](B123-one-dip-by-two-clocks.md)) mends it only where there is room.
  A rule of its own for slow spares made 66 of 600 mixes right, but lost a dip in 6 ([B170](B170-dip-past-a-brief-spare.md)). B161's fix took its place.
- **Left at the time.** Only calm gives way, so another event or a closed statement can leave no room. The dip is then set aside, with an error, and its event is short or missing until it is imported.
  `refmeter.TestAKeptDipHasItsLengthThoughASlowSpareHasPutAnotherOnItsEnd` was expected to fail. To make room, an event would have to move, and its statements and exclusions with it.
  By reading, an event that has no room and is under 2 s out is not refused, and a backlog is not compared with a trace that has an imported or replaced part.
- **Attacked,** with [B161](B161-two-dips-beside-a-wrong-spare.md). In virtual time, a meter that restarted in the cut put all its kept dips into one recording when one had no room, in 6 of 600 mixes. It logged the error, and none of those was right before the fix.
  One mix showed a dip of 10 s stated as 8 s with no error, which is the limit above. An imported or replaced part was not played.
