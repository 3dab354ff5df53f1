# B415 = O407: `pay --out` fails once one of the month's events is exported

Open. No time yet.

- **Found by** a tester of the books, and one of the operator's tools.
- **Symptom.** It wrote neither file, not even the hours, though homes' parts are to be kept for 13 months.
- **Cause,** as read. `Settler.Earned` fails at `CheckKept`, and the command's `writeMonth` then gives up.
- **Test.** `apiserver.TestAMonthsEnergyOutlastsAnExport` is expected to fail.
