# B756: an offset shifts a numbered hour when the clocks change

Open.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** In Europe/Stockholm, hour 13 of 2030-10-27 is booked from 10:00 UTC. With `+01:00` in a column `utc_offset`, it was booked from 11:00 UTC, with no word.
- **Cause.** `resultsReader.take` puts the row's fixed offset in place of the market's zone, and `rowTimes.byNumber` counts from midnight in that.
- **Test.** None yet.
