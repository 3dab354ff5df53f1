# O700: a refused enrolment gives a forgotten shard to the wrong region

Open.

- **Found by** a tester of the cluster and the reserve, on five real nodes at d134ffbf.
- **Symptom.** North split after the backup, and one home of its new shard was moved to the coast. After the restore, the list for `device enroll --held` gave that home its present region.
  The list was refused, but the shard was now the coast's. The corrected list was refused too, as was `region add north --shard`. So 100 homes could not keep their credentials in their own region.
  With each home's first region from the start, all were enrolled.
- **Cause.** `apiserver.awaitRoom` takes a forgotten shard's region from the last row that names it, and commits that before `place` checks the rows. Nothing undoes `Topology.Reserve`.
