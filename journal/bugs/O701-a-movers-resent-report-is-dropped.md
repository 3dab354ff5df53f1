# O701: after a restore, a mover's resent report is taken as saved

Fixed.

- **Found by** a tester of the cluster and the reserve, on five real nodes at d134ffbf.
- **Symptom.** While a slow backup ran, there was a dip, and then 20 homes were moved. After a restore all 20 were `missing`, though they were on line, in two runs of two.
  In one the statement had 399 kJ for 422, and no stray was listed. With no move, every report came back.
- **Cause.** `Node.writeContents` copied the old shard before the dip, and the new one after the move. `Shard.adopt` takes the stubs of reports that only the old shard has stored.
  `fileReports` still believes those in the new epoch, so it stores no resent copy. An accepted loss in the old shard alone does the same.
- **Fix.** Each new epoch has every shard forget the stubs of the homes that came from another, and renew their allowances. What they resend is stored again, and readers skip the copies.
- **Test.** `apiserver.TestAMoversResentReportIsSavedIfItsOldShardHasLostIt`, which also checks that a report that was kept is paid once. The first case and its control pass on real nodes.
- **Cost.** Up to 42 copies are stored for each mover in each epoch. Its quota and its bound on active time begin again, as after a theft.
- **Not tried.** A home that is still moving as the epoch begins, and whether `prearm strays` lists a copy whose event was closed before the restore.
