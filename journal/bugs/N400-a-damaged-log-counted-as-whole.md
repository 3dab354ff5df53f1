# N400: a damaged log counted as a whole disk

Fixed. An old disk that is whole cannot be seen, so a decision with `--stopped` says that there is a possible gap, in its answer and in the audit log (`apiserver.TestADecisionThatCountsOnTheOtherDisksSaysThatThereIsAPossibleGap`). The rest of this page is from before that. [Some of it is still open](#still-open).

*Then:* Fixed.

- **Found by** a tester of replication and storage, on real processes.
- **Symptom.** Three nodes confirmed 20 enrolments and a revocation, and were killed. One bit of the third's log flipped, and the operator declared the other two stopped.
  The shard went on without those changes, though no loss had been accepted, and overwrote the two good copies when they came back.
- **Cause.** A start cut the log at the bad record, and only logged that. The [census](../census.md) counted a disk as lost only if it had no entry at all.
  So it also took for whole a log that was cut short or deleted, and a wiped disk that had been sent one entry.
- **Fix.** A disk that has been found empty or damaged counts as lost until its synced log reaches its barrier.
  - The log has an *era*, a random number that is drawn again when a start finds damage. A seat's file `whole` names the era in which it last had everything.
    So one write unmarks every seat of the node, opened or not. That is needed, because a bad record does not say whose it was.
  - The log's `manifest` says what each sealed file holds, and its `tip` how far the newest was synced. Anything less is damage.
  - Beyond the tip, a bad record is a torn write only if the file ends inside it or a sector of it is zeros. Otherwise it is damage too.
  - An heir's copy is whole only if the leaver's disk was.
  - The periodic check of stored reports now reads the log and the snapshots as well. A follower may not otherwise read them for months.
- **Tests.** In `multiraft`: `TestADamagedLogCountsAsALostDiskUntilItIsRefilled`, `TestADiskThatIsHalfRefilledCountsAsLost`, `TestACopyOfADamagedDiskCountsAsLost` and `TestALogOrSnapshotThatRotsStopsItsNode`. Each fails without its part of the fix.
  In `raftstore`, `TestATornWriteIsToldFromDamage` flips a bit of every byte, and tears the last write at every byte.
- **Cost.** One more small write for each sync of the log, itself not synced. One more file for each seat. A group with three damaged logs now waits for the operator, even if the damage hit only records that nobody needed.
- **Designs that lost,** by argument. To count every bad record as damage would make a power cut that tears three logs need `--accept-loss`. To count only entries dropped behind a bad record misses a flip in the last one.
  To judge by the files at every start would condemn a refilled disk for as long as the bad record stays in an old file.
- **What no disk can show.** A whole folder that is put back from an older copy agrees with itself. So does a log whose last seconds vanish in a power cut, together with the tip, as on a disk that lies about syncs.
  Both are old disks, of which a group bears two. With two nodes declared stopped they are a third, unseen, and `cluster decide --help` now says so.
- **Attacked** with over 60 power cuts of all nodes, on ext4 (also with `data=writeback`) and XFS, under enrolments, new regions, moving seats and the switch of format, and during starts. None was taken for damage, and nothing confirmed was lost.
  Those cuts drop unsynced writes, and tear no sector. The audit's `TestPowerLoss`, `TestABadDisk` and `TestACorruptDisk` passed on one seed.

## Still open

With two nodes declared stopped, an old copy of a third's disk loses confirmed changes. A decision could demand `--accept-loss` whenever that is possible. `apiserver.TestADecisionLosesNoConfirmedChangeUnlessALossIsAccepted` shows it, and is marked as expected to fail.
