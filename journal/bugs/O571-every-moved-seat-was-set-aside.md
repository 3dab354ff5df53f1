# O571: after a loss and a restore, every seat that moved was set aside

Fixed.

- **Found by.** A tester of the fixes to restores and losses, on real processes.
- **Symptom.** A cluster accepted a loss, and was later restored. Adding two nodes then left six whole shards under `forgotten/`, where neither retention nor `device forget` reaches.
- **Cause.** [K3](K3-given-up-disk-discards-its-reports.md)'s fix keeps a seat that leaves without having heard of its group's last loss. A restore keeps the losses in the fleet config, but makes seats that have heard of none.
- **Fix.** The config notes the highest loss at each restore, and only a later one counts. The losses themselves must stay: the shards' states name them.
- **Left.** Format 2 does not say which came first if an epoch has begun since the restore. Such a cluster keeps the copies until its next restore or loss, which is the safe side.
- **Test.** `apiserver.TestALossFromBeforeARestoreHasNoMovingSeatSetAside`.
