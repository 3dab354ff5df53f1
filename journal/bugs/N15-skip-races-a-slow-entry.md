# N15: an entry can be skipped just as a majority finishes it

- **Status.** Open. Found in running the random skips of [N10](N10-missed-skip-keeps-history.md) again.
- **Found by** the review's fuzzer of skips, while N10 was being mended.
- **Symptom.** A slow entry finishes on three seats after the leader has accepted a skip, or just before, and before they have the record. If they then take snapshots and the other two disks are lost, the group has no right state, and elects nobody.
  In another run a seat was emptied for this while two disks were wiped, and the operator had to accept a loss. *By reading,* in the fleet group those three also put the entry's fleet config in force, as in [N9](N9-skipped-contract-in-force.md).
- **Cause.** The leader checks that no client was told of the entry, but not that the other seats are still halted. Once three can apply it they elect one of themselves, so the window is about an election long, unless the network or the power fails in it.
- **Test.** `multiraft.TestNoSkipLeavesOutWhatAMajorityHasApplied` is expected to fail.
- **What failed.** N9's fix stops a slow entry that finishes after the record has arrived, and N10's takes back its history. Neither helps a seat that has published it, or put it in a snapshot.
- **What is left to try.** A skip in two records: the first halts those that have not applied the entry, and the second is written only if three say so.
- **Way round.** Before skipping an entry that is merely slow, wait long enough to be sure that it hangs.
