# L5201: an export during a backup loses each home's energy

- **Status.** Open
- **Found by** a tester of the operator's tools, just after format 5 was opened, on five real nodes with no fault.
- **Symptom.** A closed statement gave energy to 15 homes. It was exported while a backup was being downloaded. Once that backup was restored, the month's `energy.csv` had one row in their place, with the sum and no device. It showed in 2 runs of 2. With the export just before the backup, all 15 rows were kept.
- **Promise.** A backup restores all that was confirmed before it. Homes' parts of pay are kept for 13 months, even if their reports are deleted.
- **Steps.**
  1. Run 20 batteries and a meter through a dip, and close its statement. Enrol 30,000 idle devices, so that a backup has 7 MB.
  2. Run `prearm retention set 1m`, and wait until the dip is over a minute old.
  3. Run `prearm backup` through a proxy that passes a few Mbit/s. Once 60 kB have passed, run `prearm retention export exports`.
  4. Restore the backup by the guide, and read `GET /v1/months/MONTH/energy.csv`.
- **Cause.** Before it lets reports go, `confirmExport` files their earnings in the fleet group's history. The backup had copied that history already, but its fleet config, copied last, says that the reports have expired. `Settler.remakeEarnings` therefore looks only for the filed earnings, and `earnAgain` gives the energy to device zero. The nodes' `earnings` folders are in no backup. The mending of [O6](O6-export-during-a-backup.md) carried over only the list of exports.
  In one run the statement was closed during the backup too. It came back provisional and expired, and could be neither settled nor closed.
- **Proposed fix.** Do not let the two overlap: fail a backup whose last config has another `Retention.Before` than its copy of the fleet group, and begin it again, or refuse to confirm an export while one runs. For backups that exist, fold the reports again where the backup still has them, before they are pruned.
- **Test.** `apiserver.TestAMonthsEnergyOutlastsAnExportDuringABackup`, marked as expected to fail.
