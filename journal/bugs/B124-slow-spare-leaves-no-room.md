# A slow spare left no room for a kept dip, and that held back every later one

- **Status.** Open.
- **Found by** a tester of the fix of [B110](B110-kept-dip-refused-after-a-spare.md), in virtual time. It is older than that fix, and was not shown on real processes.
- **Symptom.** A meter ran on through a cut, and kept a dip. A spare that was 20 s slow began 10 s after it. The first meter's backlog was then refused for ever, and a later dip was no event either. The meter logs that it is failing.
- **Cause.** By its own clock the dip is at times that the spare has used, and by the spare's it is at times from before the cut. A meter sets a refused dip aside only once a later run is taken, and this one has no other run.
- **Test.** `refmeter.TestAKeptDipThatASlowSpareLeftNoRoomForHoldsBackNoLaterOne` is expected to fail.
- **What failed.** Moving the dip to the spare's clock ([B123](B123-one-dip-by-two-clocks.md)) mends it only where there is room. Of 400 random mixes, 20 lacked an event before and 17 after, and 33 had a wrong length before and 4 after.
  All of those have a slow spare, by 0.5 s, 3 s or mostly 20 s.
- **With a little room.** If by a slow spare's clock the dip began before the cut, or within 2 s after it, the event can be too short, and nothing says so. On real nodes a spare that was 3 s slow made 7 s of a dip of 10 s, and 8% of the energy was not paid.
  `refmeter.TestAKeptDipThatASlowSpareLeftLittleRoomForHasItsLength` is expected to fail.
- **Tried, and not merged.** On the branch `late`, a kept dip takes the place of calm, and one that stays refused is set aside after a minute. Both tests pass there. Of 294 mixes in virtual time 7 are wrong, against 68 without it: in each, the spare began in the dip, before the cut by its own clock.
  On real nodes, twice, the event of 7 s had 10.0 s, with pay factors of 0.79 and 1; why one was low was not traced. It is not merged, since the attack below found that it causes new wrong answers, which are still to be mended.
- **Attacked.** The change that lets a dip take the place of calm, by reading and by one play of 600 hard mixes in virtual time, not on real processes. 66 became right, 95 stayed wrong, and 6 became wrong.
  In those 6 the spare was 17 s slow or more, and a dip that used to be an event no longer is. In two, a later event is also 20 or 30 s early. By reading, one cause is that a dip past the end of a brief spare's run is refused, though there is room for it. That is not mended.
  The pay factor of 0.79 was not traced, but a run before the change had 0.96. By reading, a dip that is set aside is forgotten even if its recording cannot be written.
