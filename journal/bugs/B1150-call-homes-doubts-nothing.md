# B1150: a cluster that calls homes back doubts nothing of the time that it missed

Fixed.

- **Found by** a tester of [O5](O5-superseded-restore.md)'s fix, on five real nodes with 40 simulated homes, in two runs of two.
- **Symptom.** Restore A ran, and its roster and contract were confirmed. Restore B took over, doubled the share, revoked a device and had a dip. The operator went back to A, and ran the `call-homes` that `prearm status` gave.
  The dip's statement was closed against A's share, with no `assumed`: 42 kW against 20 kW, and a pay factor of 0. The revoked device was given plans again, and nothing asked for `device confirm`.
  When the backup was restored again instead, the share was `assumed`, and the statement could not be closed.
- **Cause.** `Authority.CallHomes` only publishes a directory. That begins no epoch, so `forgetSince` and `doubtRevocations` never run. By reading, tokens that B revoked work too. A restore that first starts after the other has stopped is not affected, since its own forgotten time covers the other's.
- **Also.** The audit log says that a node was stolen.
- **Attacked.** The status still gave the refused command: [O1211](O1211-status-names-a-call-that-is-refused.md).
- **Fix.** The publication says that it calls homes back. The fleet group then counts all time since its restore as forgotten (`State.missOtherRestore`): the contract is `assumed`, older tokens and sign-in need confirming, and event ids skip on.
  Each shard gets that time as a gap, so enrolments, revocations and moves that follow may be repeats. The audit log says that homes were called back.
  The call is still refused once the roster is confirmed, so no revoked device comes back unasked.
- **Tests.** `virtual.TestARestoreThatHomesAreCalledBackToAssumesTheContractThatItMissed` and `TestHomesAreNotCalledBackToARestoreThatWasConfirmed`, `fleet.TestCallingHomesBackForgetsAllTimeSinceTheRestore`, and `shard.TestAHomeThatIsEnrolledAgainIsAMemberSinceTheBackup`.
- **Cost.** The cluster cannot know when the other ran, so the time in which it truly had the homes must be declared too. A change that is repeated before the call keeps the date of its repeat. A backup in an earlier format needs `commit-upgrade` before the call.
- **Attacked** on real nodes, with an empty region, and with moves and revocations on both sides of the missed dip. After the guide's steps the statement had the same homes and statuses as the other restore's, in two runs of two. In one run 1 mover was under the wrong region, and in the other 6. Each said `region_unknown`.
  One that was closed before the call kept its bytes. The control passes. Enrolments after the call were not played.
