# A restart in a seat's move, and two wiped disks, stop a group

- **Status.** Open. It costs time, and no answer is wrong.
- **Found by** the audit's depth of `multiraft.TestRandomFaultsWhileASeatMovesLoseNothing`: seeds 83, 190, 292, 660, 731 and 815 of 1,000, with goroutines running freely.
- **Symptom.** The group elects nobody, and says that three of its five disks are empty or given up.
- **Cause.** In all six, the heir or the leaver restarted just as the seat passed, and two other nodes were wiped within 3 s of that.
  A restart [breaks the chain](../seats.md#inheriting), so the heir counts as a third empty disk, although the leaver's is whole. That is three nodes struck, where two are promised.
- **Not tried.** The heir could adopt the leaver's disk as one that may have been rolled back, and then take a census. It would need a mark on its own disk to show that it had not been wiped meanwhile.
- **Test.** We left it as it is, so the audit fails on about six of its seeds. CI plays the first 40.
