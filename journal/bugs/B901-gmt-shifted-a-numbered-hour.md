# B901: GMT or EST shifted a numbered hour when the clocks went back

Fixed.

- **Found by** a tester of the fix for B756, on real processes.
- **Symptom.** In a London market, hour 13 of 2027-10-31 was booked at 11:00 UTC with `+00:00`, and at 12:00 with `GMT`. `EST` did the same in New York.
- **Cause.** `rowTimes.periodIn` took a zone for an offset only if it had a digit.
- **Fix.** Only `UTC`, `Z` or a place's zone always has its own day.
- **What the first fix missed.** It took any name with a slash for a place's, so `Etc/GMT-1` still shifted the hour. `Etc/` is now ignored.
- **Test.** `cli.TestAnOffsetsNameLeavesHoursNumberedFromTheMarketsMidnight`.
