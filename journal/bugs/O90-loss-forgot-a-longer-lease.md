# O90: an accepted loss forgot a longer lease whose homes were away

- **Status.** Mended, with the same exceptions as [O2](O2-lease-lengthened-after-the-backup.md).
- **Found by** a developer, while mending [O80](O80-one-liar-prolonged-a-restore.md). It was shown by a test of the shard, and not on real processes.
- **Symptom.** A shard's lost entries had a lease of 20 minutes, which was then shortened again. The 70 homes that held such plans stayed away, and the other 30 had never heard of it. The shard stopped learning after the short lease, with a ceiling of 0 W while 53,957 W were in force. It was then free to give that share to others (promise 5).
- **Cause.** Only a restored shard waited for half of its homes, as if the fleet config knew every lease after a loss. It knows only the last, and may itself have lost some.
- **Fix.** A shard that has lost entries waits for half of its homes too. Any half has enough that know the horizon.
- **Test.** `shard.TestAnAcceptedLossAllowsForALeaseThatWasLengthenedAndShortenedAgain` fails without it.
- **Cost.** If over half of a shard's homes are silent after it has lost entries, no share is raised anywhere for up to an hour, as after a restore. A leader that is outvoted counts as such a loss.
- **Attacked,** on real processes, once. Three disks were lost with a lease of 5 minutes that the other two never heard of, and two thirds of the homes were then cut off. In the dip 102% of the contract acted, where the same script had shown 180%.
  A lease that was shortened again was not played.
