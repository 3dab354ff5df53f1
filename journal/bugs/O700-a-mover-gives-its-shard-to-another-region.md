# O700: a refused enrolment gives a forgotten shard to the wrong region

Fixed.

- **Found by** a tester of the cluster and the reserve, on five real nodes at d134ffbf.
- **Symptom.** North split after the backup, and one home of its new shard was moved to the coast. After the restore, the list for `device enroll --held` gave that home its present region.
  The list was refused, but the shard was now the coast's. The corrected list was refused too, as was `region add north --shard`. So 100 homes could not keep their credentials in their own region.
  With each home's first region from the start, all were enrolled.
- **Cause.** `apiserver.awaitRoom` takes a forgotten shard's region from the last row that names it, and commits that before `place` checks the rows. Nothing undoes `Topology.Reserve`.
- **Fix.** `forgottenShards` checks every held id of a request before any shard is reserved, and refuses rows that put one shard in two regions.
- **Test.** `apiserver.TestAListThatPutsAForgottenShardInTwoRegionsGivesItToNeither`. The first case and its control pass on real nodes.
- **Cost.** Each held id is checked twice.
- **The rest.** A shard still goes to the region that the first list gives it, even if that list is then refused. But the right list is now taken, by [O575](O575-a-restore-forgets-a-losss-skip.md)'s fix.
  `apiserver.TestHomesAreServedAndPaidInTheirRegionThoughTheirShardWasGivenToAnother` shows it. On real nodes a list of the mover alone locked the others out before that fix, and not after it.
- **Attacked.** On five real nodes. A list that put the shard in two regions reserved nothing. A token without the authority could neither make the shard, nor give an enrolled name another key.
  Two cases that the first fix left each showed in two runs of two: a list of the mover alone, and one that was refused for another row's rating. The shard went to the coast, and the right list was then refused. Without them it was taken.
- **Attacked again.** On real nodes, 20 homes whose shard's number was another region's were armed, settled, paid, suspended, revoked, forgotten and moved. They outlasted that region's retirement and a second restore, with their names and keys still claimed. A loss was not tried.
