# B415 = O407: `pay --out` fails once one of the month's events is exported

Fixed.

- **Found by** a tester of the books, and one of the operator's tools.
- **Symptom.** It wrote neither file, not even the hours, though homes' parts are to be kept for 13 months.
- **Cause.** Each home's energy could be had only from the reports, or from a cache that goes with them. `Settler.Earned` failed for the whole month.
- **Fix.** Before an export is confirmed, each cut's earnings are filed in the fleet group's history, under the checksum that the revision already has. Stored revisions are read from their files, which no export deletes. Energy that can no longer be divided, after a loss or an earlier version's export, stands in a row with no device.
- **Not chosen.** Keeping the cache for longer: it is on one node and in no backup, and may be deleted (promise 253).
- **Tests.** `apiserver.TestAMonthsEnergyOutlastsAnExport`, which deletes every cache too, and `apiserver.TestPayIsAPlainSumOverSalesLoansMovesExclusionsExportsAndZones`.
- **Cost.** About 9 bytes a record, for good, and one entry for each event and shard. Events over 14 months old are not filed, so a long retention period costs nothing.
- **Attacked.** On real processes, each home kept its energy through an export and a restore, and with the caches deleted. If the last release had made the export, the energy went to the row with no device once the caches were gone.
