# Two dips in one cut are misstated beside a spare with a wrong clock

- **Status.** Open.
- **Found by** a tester of the fix of [B150](B150-kept-dip-just-after-the-cut.md), in virtual time. It is older than that fix, and was not played on real processes.
- **Symptom.** A meter ran on through a cut with two dips of 10 s, 7 s apart. A spare that was 3 s fast saw the first, and stopped between them. They became one event of 24 s, and nothing said so.
  If the spare's clock steps during the cut, an event can have the wrong length, or a dip be missing, and later ones with it.
  About a quarter of 600 mixes had some wrong event. They were chosen to be hard, and include [B124](B124-slow-spare-leaves-no-room.md)'s slow spares.
- **Cause,** by reading. Each meter dates its own part. The first dip is 3 s late by the spare's clock, so the second, by the meter's, is within the 5 s that join two dips. The cases with a step were not traced.
- **Tests.** `refmeter.TestTwoDipsInACutAreTwoEventsBesideAFastSpare` and `TestEachDipInACutIsOneEventThoughTheSparesClockSteps` are expected to fail.
- **What failed.** No fix was tried, for lack of time. B150's move let some of those backlogs in, but then stated a dip twice ([B160](B160-dip-moved-after-its-start-was-taken.md)).
