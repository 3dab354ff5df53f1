# O411: a lost disk overwrote a shard that had been made again

Fixed.

- **Found by.** A tester of the operator's tools, in seven runs of seven.
- **Symptom.** An accepted loss forgot a shard, and its region was added again. The new shard confirmed enrolments, a revocation and a closed statement. One lost disk came back, and all of that was gone.
- **Cause.** A group was known only by its number. Both logs began with the same entry at term 1, so to Raft the old one was merely further on. [G2](G2-forgotten-shard-kept-its-log.md) had covered only a disk that is back before the number is used again.
- **Fix.** A group has a *birth*: the number of the fleet group's last accepted loss when it was made. The topology lists it, and each seat's folder has it.
  - Every message between replicas, and every claim to lead, carries it. Checking only at the start would not do, since a node with an old disk also has an old topology, and opens its seats before it hears of a newer one.
  - A node sets aside a seat whose birth is not the topology's, whether or not it has a seat in the new group.
  - A loss gives up every spare. The survivors may know a group only as a spare after it has joined a region, and the emptied nodes would seed it with no loss accepted. The rule that kept a spare with members for its region is deleted.
  - `recover` had the same mistake: it took the forgotten log for the newest. It also counted given-up and damaged disks as copies, and so said that nothing was lost.
- **Not chosen.** Seeding the new group with a `raftstore.Loss`. Every new shard would then begin an epoch for the whole fleet, and three old disks would still be a majority among themselves.
- **Cost.** One byte in each message, and six for a group that is made after a loss. A spare's entries are set aside, where they were kept.
- **Tests.** `apiserver.TestLostDisksThatComeBackChangeNothingInAShardThatWasMadeAgain`, `TestARecoveryTakesNoForgottenShardForTheOneThatWasMadeAgain`, `TestARecoveryCountsNoDamagedDiskAsACopy`.
- **Attacked.** On real processes, two losses were accepted from the same old disks, and the shard was made again each time. A disk from between them changed nothing, and `recover` from disks of all three histories took the last. A shard that the release made again was still overwritten: [O622](O622-a-shard-that-the-release-remade.md).
