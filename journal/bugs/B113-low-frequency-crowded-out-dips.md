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
  `refmeter.TestOneLongStayJustBelowTheReleaseCrowdsOutNoDip`, of four hours, fails without that. By arithmetic, the disk now holds about 8 hours of such a stay, and memory 27.
- **Attacked,** the first part by reading, and the second by test. Four hours at 49.85 Hz itself, with noise of 3 mHz, still crowded out dips, since each crossing of that level was kept.
  Such noise is now thinned too. `refmeter.TestOneLongStayAtTheVeryReleaseCrowdsOutNoDip` fails without that. Nine levels and noises from 49.82 to 49.858 Hz kept both dips.
- **The rest,** found by reading: hours at or below 49.8 Hz counted as one long dip, and still filled the room. After a minute there, noise is now thinned too. `refmeter.TestHoursAtTheTriggerCrowdOutNoDip` fails without that.
  We first counted that minute from the stay's first dip, and an older test showed that a later short dip was then thinned. It costs detail of under 10 mHz, and only once the room is short.
