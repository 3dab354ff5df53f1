# O701: after a restore, a mover's resent report is taken as saved

Fixed.

- **Found by** a tester of the cluster and the reserve, on five real nodes at d134ffbf.
- **Symptom.** While a slow backup ran, there was a dip, and then 20 homes were moved. After a restore all 20 were `missing`, though they were on line, in two runs of two.
  In one the statement had 399 kJ for 422, and no stray was listed. With no move, every report came back.
- **Cause.** `Node.writeContents` copied the old shard before the dip, and the new one after the move. `Shard.adopt` takes the stubs of reports that only the old shard has stored.
  `fileReports` still believes those in the new epoch, so it stores no resent copy.
- **Fix.** Each new epoch has every shard doubt the stubs that its homes brought from another. What they resend is stored again, and readers skip the copies.
  The first fix dropped those stubs. It missed [O1001](O1001-a-repeated-move-brings-back-stubs-of-lost-reports.md) and [O1049](O1049-o701-stays-with-an-older-backup.md), and brought [H1004](H1004-a-movers-receipts-block-its-new-reports.md) and [O1040](O1040-a-movers-reports-are-listed-twice.md).
- **Run again.** The first case and its control pass on real nodes, once each.
- **A second cause.** After an accepted loss in the old shard alone, the mover was still `missing`. That shard had forgotten the release, and noted no stay until it could release the home again.
  So `Settler.readMovers` dropped the new shard's reports. A shard now notes the stay as soon as it is told to release the home. `apiserver.TestAMoversResentReportIsSavedIfItsOldShardHasLostIt/lost` fails without that.
  If the fleet group no longer had the order to repeat, the home stayed `missing` until the shard could release it again. The check of routes in each new epoch now gives that order at once (`fleet.TestAShardThatHasForgottenAMoveIsToldAtOnceToReleaseTheHome`).
- **Cost.** Up to 42 copies are stored for each mover in each epoch.
- **Attacked** by reading only. The early order releases no home that still holds a plan.
