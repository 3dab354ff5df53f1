# O1049: a mover's resent report is still dropped if the backup is in format 2

Fixed.

- **Found by** a tester of [O701](O701-a-movers-resent-report-is-dropped.md)'s fix, on five real nodes, in two runs of two.
- **Symptom.** While 01cbffce took a slow backup, there was a dip, and then 20 homes were moved. This version restored it, and the upgrade was committed at once. All 20 were `missing`, and in one run the statement had 391 kJ for 421. With no move, none was.
- **Cause.** By reading: the bridge begins the restore's epoch, under the old rules, and the upgrade begins none. So O701's first fix never runs.
- **Fix.** `shard.Inherit` doubts its movers' stubs ([O1001](O1001-a-repeated-move-brings-back-stubs-of-lost-reports.md)) if the shard has had a new epoch, and draws a new mark, so that its homes send their receipts again. A parcel of format 2 names no epoch, and is always doubted.
- **Test.** `shard.TestAnUpgradeHasMoversResendWhatAnEarlierRestoreMayHaveLost`, on a snapshot that 01cbffce wrote.
- **Cost.** All the homes of such a shard send their receipts once after the upgrade.
- **Attacked,** on five real nodes. 01cbffce moved homes out, back and on, and revoked one. It was upgraded plainly, with a move under way, and after a restore, and each was then restored again. Every statement kept its energy and its counts by region and status, with no copy and no stray.
