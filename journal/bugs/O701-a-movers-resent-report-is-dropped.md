# O701: after a restore, a mover's resent report is taken as saved

Open.

- **Found by** a tester of the cluster and the reserve, on five real nodes at d134ffbf.
- **Symptom.** While a slow backup ran, there was a dip, and then 20 homes were moved. After a restore all 20 were `missing`, though they were on line, in two runs of two.
  In one the statement had 399 kJ for 422, and no stray was listed. With no move, every report came back.
- **Cause.** `Node.writeContents` copied the old shard before the dip, and the new one after the move. `Shard.adopt` takes the stubs of reports that only the old shard has stored.
  `fileReports` still believes those in the new epoch, so it stores no resent copy. An accepted loss in the old shard alone should do the same, but was not tried.
