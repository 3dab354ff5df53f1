# O753: pay does not name an event that ran over from the month before

Open. It still shows at 98785e8f.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A dip began 5 s before a month's end, and was not settled. `prearm pay` gave the next month's payable figures as unknown, and named no event to settle.
- **Cause.** `pay.Month` lists only the events that cross in the month, though an earlier one gives the first hour its factor.
- **Test.** None yet.
