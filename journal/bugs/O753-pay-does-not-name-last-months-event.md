# O753: pay does not name an event that ran over from the month before

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A dip began 5 s before a month's end, and was not settled. `prearm pay` gave the next month's payable figures as unknown, and named no event to settle.
- **Cause.** `pay.Month` lists only the events that cross in the month, though an earlier one gives the first hour its factor.
- **Fix.** A month lists those under `earlier_events`, and `prearm pay` names them with the rest. `events` is as it was, since programs add up its energy.
- **Test.** `pay.TestAMonthNamesAnEventThatRanIntoIt`.
- **Cost.** One more field.
