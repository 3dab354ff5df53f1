# B412: a slow fall through the trigger pays a sound fleet nothing

Open. No time yet.

- **Found by** a tester of the books.
- **Symptom.** Frequency drifted through 49.8 Hz at 4 mHz a second. With the usual noise, most of a static fleet responded up to a second before the meter crossed. That was an error of 74%, and a pay factor of 0 for the hour. A quick fall got 1.
- **Cause,** as read. In `Chart.band` the upper edge is 0 until the meter is at the trigger, and `Chart.Score` counts from 49.85 Hz. Nothing allows for the homes' sensors.
- **Test.** `settlement.TestASoundFleetIsPaidForASlowFall` is expected to fail.
