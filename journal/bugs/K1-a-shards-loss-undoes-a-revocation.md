# K1: a shard's loss undid revocations, suspensions and enrolments

Fixed. Every order is kept on disk, in [the annals](../annals.md) (`fleet.TestAShardThatHasLostEntriesIsGivenEveryOrderAgain`).

Tags must be erasable, so they are in the state and not in the pages. They had a bound of 20,000 changes. A shard that loses an order loses every later one, so only each home's last tagging is needed, and the state now has that for all
(`fleet.TestAShardThatHasLostEntriesIsGivenEveryTagAgain`). Homes that were tagged together take under 8 bytes each, and one that was tagged alone about 100. No fleet of millions was measured.

Salvaged reports are reports, not orders: an accepted loss takes any report that it cannot find, says so, and leaves its record `missing`. The latest megabyte is still given again, and the rest can be saved again from the same folder.

The rest of this page is from before that.

*Then:* Fixed for the latest orders, and open for older ones.

- **Found by.** Known from reading, and then shown on real processes by a tester of suspected bugs.
- **Symptom.** A loss was accepted in one shard. A revoked and a suspended device were armed again, and a new one was gone, though the fleet group had lost nothing.
- **Cause.** The fleet group dropped each order at its receipt.
- **Fix.** It keeps the latest, each with the place at which it was obeyed. Every new epoch, a recovery's too, gives a shard those after its last, before any other.
  A shard that has lost entries takes no order of the old epoch, or a waiting one would get in first and hide the hole. Moves are repeated too, or a mover's revocation would find no device. `device forget` erases the name from the kept orders.
- **Not chosen.** Dropping an order once all five seats hold it: disks can come back as older copies. Reading the audit log: it has no keys, so it cannot enrol.
- **Cost.** Up to about 6 MB in the fleet group's state: 20,000 enrolments, 10,000 revocations and 10,000 other changes. What is older is still the operator's to repeat, so `roster_unconfirmed` stays.
  The shard serves its old roster for the second or so before the orders come. A repeated enrolment's fallback is worked out again.
- **Tests.** `apiserver.TestAShardsAcceptedLossUndoesNoChangeToItsDevices`, `fleet.TestARecoveredShardIsGivenJustTheOrdersThatItLacksBeforeAnyOther`, `shard.TestAShardThatHasLostEntriesTakesNoOrderOfTheOldEpoch`.
- **Attacked.** On nine real nodes, with moves there and back, suspensions, enrolments and revocations in the lost entries. All came back, but for homes whose names had been erased: [O573](O573-a-loss-revived-a-forgotten-mover.md).
- **Revocations** shared their bound with edits and suspensions, so a token could push them out. They now have their own (`fleet.TestNoNumberOfEditsPushesOutARevocation`).
- **Tried for the rest:** no bound on enrolments. With 500,000 homes a snapshot of the fleet group took 267 ms in place of 26, and reading one 317 ms in place of 26, in one run each. That is about 3 s for six million, with a second copy of every roster in memory, so it was undone.
  Keeping them on disk, beside the audit log, is not tried: `device forget` would have to reach them there. `fleet.TestAShardThatHasLostEntriesIsGivenEveryEnrolmentAgain` is expected to fail.
