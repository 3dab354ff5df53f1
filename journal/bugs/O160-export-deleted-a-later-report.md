# O160: after a restore, an earlier export could delete a report that it never held

- **Status.** Mended.
- **Found by** a reader of the code, and confirmed in virtual time.
- **Symptom.** An export was confirmed while a backup was being taken. The backup was restored, and a home then sent its late report of the exported event. It was called saved, and 35 s later it was in no export and no list of strays.
- **Cause.** An export lets nodes delete old reports up to an entry of each shard's log. A restore, or an accepted loss, can take that log back to an earlier entry, so the numbers are used again.
- **Fix.** A shard that has had a restore or a loss also files each block under the minute in which it is saved. No earlier export reaches that minute.
- **Test.** `apiserver.TestALateReportIsNotDeletedByAnExportFromBeforeARestore` fails without the fix. It is the first case. A loss takes the same path, and was not played. Nor were real processes.
- **Cost.** In such a cluster a report is exported once its saving, too, is past the retention period. The archive's index has up to one more key for each block, so the same log gives another archive than before.
- **Attacked.** Only by reading. Nothing was found.
