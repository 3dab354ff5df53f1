# B412: a slow fall through the trigger pays a sound fleet nothing

Fixed.

- **Found by** a tester of the books.
- **Symptom.** Frequency drifted through 49.8 Hz at 4 mHz a second. With the usual noise, most of a static fleet responded up to a second before the meter crossed. That was an error of 74%, and a pay factor of 0 for the hour. A quick fall got 1.
- **Cause.** The band took every home to read just what the meter read. The Nordic operators ask a sensor for only 10 mHz, so the score was wrong, and not the fleet.
- **Fix.** `Chart.draw` works out the band for three sensors: one that agrees with the meter, and one just under 10 mHz to each side. Power between those bands is no error. That covers triggers, releases and the start of a timed response alike.
- **Attacked.** A timed response that began at a near miss ran into the next event, and was scored there as unasked, or as ending early. It is now followed from its own event (`TestATimedResponseMayRunFromAnEarlierEventsNearMiss`).
- **Not taken.** Giving lines the same 10 mHz would have doubled droop's tolerance, though errors cancel along a line. Only a latched line gets it, and only above, since each home holds its deepest reading.
- **Tests.** `settlement.TestASoundFleetIsPaidForASlowFall`, and `TestAStepIsOwedWithinASensorsAccuracyOfItsTrigger`, in which a fleet that is 14 mHz early or late, short or over gets nothing. `virtual.TestASoundFleetIsPaidInFullUnderEveryPreset` plays whole fleets. The tester's script now has an error of 2.7%, as its control does.
- **Cost.** A step is not owed in a dip that passes its trigger by under 10 mHz, so a fleet that gives nothing then keeps its pay. A band takes about three times the work.
- **Attacked.** On real nodes, sound fleets were paid in full after 40 s at 11 mHz over the trigger of `static`, and at 7 mHz over that of `nordic-ffr`. Short fleets were wrongly paid in two cases: [B841](B841-a-second-timed-event-owed-nothing.md) and [B843](B843-a-touch-of-the-trigger-excuses-a-later-fall.md).
