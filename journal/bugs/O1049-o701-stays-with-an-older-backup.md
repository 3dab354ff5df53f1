# O1049: a mover's resent report is still dropped if the backup is in format 2

Open.

- **Found by** a tester of [O701](O701-a-movers-resent-report-is-dropped.md)'s fix, on five real nodes, in two runs of two.
- **Symptom.** While 01cbffce took a slow backup, there was a dip, and then 20 homes were moved. This version restored it, and the upgrade was committed at once. All 20 were `missing`, and in one run the statement had 391 kJ for 421. With no move, none was.
- **Cause.** By reading: the bridge begins the restore's epoch, under the old rules, and the upgrade begins none. So `Shard.doubtMoversReports` never runs.
