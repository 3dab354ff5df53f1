# O6: a restore forgot an export that was made during the backup

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** Of two exports that were made while a backup was being written, the restored books listed only the second, as covering both periods.
- **Cause.** A backup copies the books first and the fleet config last, and the config named only the last export.
- **Fix.** The fleet config lists the last 128, and the books take those that they lack.
- **Tests.** `fleet.TestEachExportThatOnlyTheConfigKnowsOfIsAdopted` and `apiserver.TestARestoreKnowsEachExportThatWasMadeDuringTheBackup` fail with the fix taken out.
- **Run again.** The review's test passes.
- **Cost.** The fleet config's format changes, and it grows by about 120 bytes for each of those exports.
- **Attacked.** Only by the review's test, which passes.
