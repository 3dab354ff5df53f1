# A meter whose sensor gave a line every 1.005 s recorded no event

- **Status.** Mended.
- **Found by** a tester, as a lead.
- **Symptom.** The meter posted nothing at all, so no dip was an event.
- **Cause.** Its filter needs five readings, and began again after any gap of over a second.
- **Fix.** It allows 1.5 s. For a slower sensor, whose median would hide whole dips, it still posts nothing, and now logs why.
- **Test.** `refmeter.TestASlowSensorRecordsItsDipsOrIsSaidToBeTooSlow`, which failed before.
- **Run again.** A real meter with such a sensor made an event of 10.2 s of a dip of 10 s, and all 100 records were placed.
- **Cost.** None to a faster sensor. That event was then scored wrongly: see [B64](B64-coarse-trace-cost-the-pay.md). The driver logs each wait of over a second.
- **Attacked,** by reading and by its test. Nothing new was found. The median of five hides a dip that is shorter than three readings, which is 4 s at the slowest rate allowed.
