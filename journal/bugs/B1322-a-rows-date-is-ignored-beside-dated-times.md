# B1322: a row's date is ignored beside times that have another

Fixed.

- **Found by** a tester of the clients and connectors, on real processes, at 1a9a2174. It breaks line 99.
- **Symptom.** `prearm contract book` took a `date` of 2027-01-12, a `from` of `2027-01-11 15:00` and a `to` of `16:00`, and booked 25 hours. With both times dated the 11th it booked that day, with no note.
  The guide says that a row is refused if its cells name different periods.
- **Cause.** `rowTimes.written` uses `date` only for a bare time, and `checkAgainst` never compares it. A fix must allow for a time in UTC that falls on the day before the market's.
- **Fix.** A start with a date of its own must fall on the row's date, either as it is written or in the market's zone.
- **Test.** Rows of `cli.TestEachCellOfAResultIsUsedOrRefused`, which failed before. The first case is now refused, and its control books as before.
- **Cost.** A file whose `date` is the auction's, beside dated times, is refused until that column is removed.
- **Attacked.** Its script passes, and the guides' files book as before. One sound form is now refused, with a remedy: the market's date beside a start on the day before, if the start's zone is given in a column `time_zone`.
