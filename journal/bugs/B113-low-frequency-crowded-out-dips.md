# Hours of slightly low frequency crowded dips out of the meter's backlog

- **Status.** Mended.
- **Found by** a tester of the clients and connectors, as a lead.
- **Symptom.** By test, in an outage with four hours at 49.88 Hz, an early dip was dropped from memory, and a late one was never written to disk.
- **Cause.** Every reading at or below 49.9 Hz counted as part of a dip. Memory then kept the newest, and the disk the oldest.
- **Fix.** When those are too many, only stays that reach the trigger are kept, with 5 s on each side. So is a stay at either end of the backlog, whose dip may have been posted or be yet to come.
- **Test.** `refmeter.TestHoursOfLowFrequencyCrowdOutNoDip`, which fails without it.
- **Run again.** That test is the first case. No real meter was run for hours.
- **Cost.** The trace then has holes between its events.
- **One unbroken stay** below 49.85 Hz still counted in full, and took the room of dips if it lasted for over 80 minutes, or 25 on disk. When the stays are too long, their time above 49.8 Hz is now kept at one reading a second, so it takes a twentieth of the room.
  `refmeter.TestOneLongStayJustBelowTheReleaseCrowdsOutNoDip`, of four hours, fails without that. By arithmetic, the disk now holds about 8 hours of such a stay, and memory 27. This part has not been attacked.
- **Attacked,** by reading only. Nothing was found.
