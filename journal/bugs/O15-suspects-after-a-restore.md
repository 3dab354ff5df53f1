# O15: honest homes became suspects after a restore

- **Status.** Mended. The review of 4872d94 saw two such homes in random restores, and did not keep the runs. So this is a cause, and perhaps not the only one.
- **Found by** the review of 4872d94, as a symptom, which was traced while O1 was being mended.
- **Symptom.** A backup is taken in a dip. After the restore a home is next heard in another dip, and is suspected of a false response.
- **Cause.** A gap of over 25 s in the evidence of calm begins a new quiet spell, since it can hide a dip. The gap was measured on the slow clock, which stands still while a shard has no leader. So the home seemed to have responded all through a calm.
- **Fix.** The time that a failover may have missed counts towards the gap.
- **Test.** `shard.TestARestoreFromTheMiddleOfADipMakesNoSuspect` failed before.
- **Run again.** Some 35 random restores before the fix made no suspect, so they show nothing either way.
- **Cost.** After a long failover a stuck sensor is found up to 25 s later.
- **Attacked.** Not aimed at. In six restores on real processes, with dips before and after the backup but none across it, no home was suspected of a false response.
