# B1150: a cluster that calls homes back doubts nothing of the time that it missed

Open, for a restore whose contract was set and whose roster was not confirmed.

- **Found by** a tester of [O5](O5-superseded-restore.md)'s fix, on five real nodes with 40 simulated homes, in two runs of two.
- **Symptom.** Restore A ran, and its roster and contract were confirmed. Restore B took over, doubled the share, revoked a device and had a dip. The operator went back to A, and ran the `call-homes` that `prearm status` gave.
  The dip's statement was closed against A's share, with no `assumed`: 42 kW against 20 kW, and a pay factor of 0. The revoked device was given plans again, and nothing asked for `device confirm`.
  When the backup was restored again instead, the share was `assumed`, and the statement could not be closed.
- **Cause.** `Authority.CallHomes` only publishes a directory. That begins no epoch, so `forgetSince` and `doubtRevocations` never run. By reading, tokens that B revoked work too. A restore that first starts after the other has stopped is not affected, since its own forgotten time covers the other's.
- **Also.** The audit log says that a node was stolen.
- **A lead.** The command could begin an epoch, as a loss in the fleet group does. But the cluster has been running again by then, so its last entry no longer says when the gap began.
- **Fix, in part.** The command is refused unless the roster is still in doubt, so no revoked device comes back unasked. It costs a second restore in that case.
- **Test.** `virtual.TestHomesAreNotCalledBackToARestoreThatWasConfirmed`. For the rest, `TestARestoreThatHomesAreCalledBackToDoubtsTheTimeThatItMissed` is expected to fail. So is `TestARestoreThatHomesAreCalledBackToAssumesTheContractThatItMissed`, which shows the statement.
- **Attacked.** The status still gave the refused command: [O1211](O1211-status-names-a-call-that-is-refused.md).
