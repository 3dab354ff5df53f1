# O2: a restore knew nothing of a longer lease

- **Status.** Fixed. A restored shard waits out the envelope's lease, and asks no home. The inquiry and the horizon are deleted. See [forgotten time](../forgotten-time.md). The rest of this page is from before that.
- **Background.** It was first mended but for backups of a few homes, and homes that were revoked since. Found by the review of 4872d94.
- **Symptom.** The lease was lengthened after the backup, and some homes were cut off with such plans. The restored cluster gave their watts to others, and 133 to 143% of the contract was in force.
- **Cause.** A restored shard learnt for the backup's lease.
- **Fix.** It asks the homes that it can hear, which had the same terms (`shard/inquiry.go`). It goes on learning until half of its homes have been heard. If a tenth of those name a longer lease, it learns until that has ended. Neither wait passes an hour, which is the longest lease.
- **Test.** `virtual.TestARestoreAllowsForALeaseThatWasLengthenedAfterTheBackup` fails in all three cases with the fix taken out.
- **Run again.** The review's three tests pass.
- **Cost.** If over half of a shard's homes are silent after a restore, no share is raised anywhere for up to an hour. A tenth of the homes that are heard can, by lying, do the same.
- **What failed.** Always learning for an hour is safe. But no share is raised meanwhile, so after any outage longer than a lease the fleet would have only its fallbacks for an hour more. It also breaks `TestARestoredShardRelearnsItsPlans` and two other tests.
- **Attacked.** By reading, and by the review's tests. Nothing new was found. No lease was lengthened on real processes.

## The horizon

The homes that were heard could have nothing to tell: the lease had been shortened again, or their own long plans had run out, while the others stayed cut off.

- **Fix.** The homes remember for the backup (`shard/horizon.go`). Once a lease has been lengthened, each reply has a `horizon`, within which every plan of the shard ends. A home keeps it on disk, and sends it in each request.
  No longer lease is granted until 60% of the shard's homes have sent it back. Any half of them then has a fifth that know, and the inquiry needs a tenth. A shard that is learning never lowers a home's horizon, so a second restore learns it too.
- **Tests.** `shard.TestARestoreAllowsForALeaseThatWasLengthenedAndShortenedAgain` was the expected failure. It is unchanged, but that its homes now send the horizon back, as the protocol asks.
  `TestARestoreAllowsForALongerLeaseWhicheverHomesHeardOfIt` hides from the restore the very homes that heard, and restores twice. The test in virtual time has a fourth case, "shortened again", with the real device: 136.5% was in force when that kept no horizon. `device.TestTheLastHorizonIsSentBackAfterAReboot` holds the home's part.
- **Cost.** The protocol has an option in the request and one in the reply, of up to 6 bytes each. They are sent once the lease has been lengthened, an epoch has begun or a node was stolen. The home's state file and the shards' snapshots change.
  A longer lease begins about two check-ins later, and not at all while over 40% of a shard's enrolled homes are away: they keep the old lease ([O64](O64-longer-lease-held-back.md)). A restore from before a lengthening waits out the longer lease, even if the outage has already done so.
- **Why newcomers must not be enough.** Take two histories with one backup, whose homes are all cut off from then until the restore. In the first nothing else happens. In the second, newcomers are enrolled, get long plans for the whole share, and are cut off.
  The restored cluster has the same disks and hears the same bytes in both, whatever the protocol. If it arms its homes before the envelope's lease has passed, it breaks promise 5 in the second. If not, every restore leaves the fleet on its fallbacks for that long.
  The only other ways are to forbid the second history, by never granting a longer lease while any possible backup's homes are away, or to be told by the operator. An `envelope` whose `lease` is the contract's does forbid it.

## Homes that the backup never knew

- **The proof, checked** by a tester of this fix. It holds, but it does not show that nothing can be done: its own way out, to forbid the second history, can be built. A roster grows only at its end, so every backup's homes are a first part of it.
- **Fix.** A longer lease waits until 60% know of it in every first part of the roster, from 50 homes up.
- **Test.** `TestARestoreAllowsForLongLeasesOfHomesThatTheBackupNeverKnew` was the expected failure, and passes with the same scenario. This part was not run on real processes.
- **Cost.** Early homes that are gone hold a longer lease back until they are revoked, however many came later ([O64](O64-longer-lease-held-back.md)). While that lasts, each entry may look through the roster.
- **Left at the time.** The backup may have under 50 homes in a shard, or homes that were revoked since and so did not count, or their disks may have been rolled back. `TestARestoreOfAFewHomesAllowsForLongLeasesOfThoseThatCameLater` was expected to fail.
  The proof holds for these: a backup with no homes has nobody to remember for it, and a revoked home is told nothing.
- **Attacked.** On real processes, with half of the homes away: O64. The horizon's counting was read, and no restore was run on real processes.
  *Read only:* a stolen node can leave a horizon of an hour in its homes. A restore that follows before any honest reply has lowered it then raises no share for that hour.
  That is now bounded by the envelope: [O81](O81-horizon-beyond-the-envelope.md). Restores on real processes, after the lease was lengthened, waited for it, and showed [O80](O80-one-liar-prolonged-a-restore.md). No home was cut off in those, and the rule of first parts was only read and tested.
