# B1322: a row's date is ignored beside times that have another

Open.

- **Found by** a tester of the clients and connectors, on real processes, at 1a9a2174. It breaks line 99.
- **Symptom.** `prearm contract book` took a `date` of 2027-01-12, a `from` of `2027-01-11 15:00` and a `to` of `16:00`, and booked 25 hours. With both times dated the 11th it booked that day, with no note.
  The guide says that a row is refused if its cells name different periods.
- **Cause.** `rowTimes.written` uses `date` only for a bare time, and `checkAgainst` never compares it. A fix must allow for a time in UTC that falls on the day before the market's.
