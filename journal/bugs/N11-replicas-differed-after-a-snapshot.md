# Replicas differed after a snapshot, under droop with a lease of 100 s

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** A replica that was filled from a snapshot came to differ from the others.
- **Cause.** A shallow step's lease was cut by 20.8325 s, and a snapshot writes whole milliseconds.
- **Fix.** `handover.LeaseCut` gives whole milliseconds.
- **Tests.** `shard.TestAReplicaFromASnapshotStaysTheSameInAStaggeredRegion` fails on the old code.
- **Run again.** That is the review's case, which passes.
- **Cost.** None.
- **Attacked.** Only the review's case, which passes at 10da2df.
