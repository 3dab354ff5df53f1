# B756: an offset shifts a numbered hour when the clocks change

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** In Europe/Stockholm, hour 13 of 2030-10-27 is booked from 10:00 UTC. With `+01:00` in a column `utc_offset`, it was booked from 11:00 UTC, with no word.
- **Cause.** `resultsReader.take` put the row's fixed offset in place of the market's zone, and `rowTimes.byNumber` counted from midnight in that.
- **Fix.** If the market has the row's offset at any time of that day, the hours are numbered from the market's midnight. A row whose offset is then the wrong one for its hour is refused.
- **Cost.** A file that keeps winter time all year is refused on the two days when the clocks change.
- **Test.** Five rows of `cli.TestEachCellOfAResultIsUsedOrRefused`.

Attacked: 48 rows, on both days of change in three zones. Every offset in digits was right. Names were not: [B901](B901-gmt-shifted-a-numbered-hour.md).
