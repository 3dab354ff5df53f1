# An export stopped at an open event's first millisecond

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** A recording that put the dip 20 ms sooner made the event expired, with its statement in no export.
- **Cause.** The export left no room for the event to move.
- **Fix.** It stops short by the retention period, but by at least two minutes and at most 26 hours, which covers a wrong time zone.
- **Tests.** `apiserver.TestAnOpenEventCanStillBeSettledAfterAnExportStoppedAtIt`, which failed before, and `fleet.TestAnExportLeavesRoomForAnOpenEventToBeAnHourSooner`.
- **Run again.** The first is the review's case.
- **Cost.** Up to 26 hours of reports wait for the next export. The books gain a field.
- **What failed.** No margin covers every error. An event that turns out to lie in time whose reports the operator has had deleted cannot be settled by any system, and the refusal says so. Its reports are in that export.
- **Attacked.** By test. The margin was left out if the export would have ended at a closed event first, so it could stop 30 minutes short. That is mended (`fleet.TestAnExportLeavesThatRoomThoughAClosedEventComesFirst`).
  The margin had also broken `TestReportsExpireOnlyAsFarAsAnExportThatIsStillTrue`, whose events are an hour apart. Its period is now ten minutes, and it demands the same.
- **Attacked again.** The second fix, in 54c747b, was only read, by another tester. That found nothing.
