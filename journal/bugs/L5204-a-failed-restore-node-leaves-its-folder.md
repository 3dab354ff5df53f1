# L5204: a `restore-node` that fails leaves its folder

- **Status.** Open
- **Found by** a tester of the operator's tools, just after format 5 was opened.
- **Symptom.** `prearm restore-node` failed on a full disk, advised making room, and left a half-made data folder. With room made, it refused that folder, which "may hold the only copy of some reports". It showed in 2 runs of 2, and not with a large disk. Nothing is lost, and moving the folder aside gets past it.
- **Promise.** A restore leaves no folder if it fails.
- **Steps.** Run `prearm restore --tickets`. Run `prearm restore-node` with `--data` on a file system of 1 MB. Enlarge that, and run it again.
- **Cause.** `founding.write` removes what it wrote after a failure, but `Ticket.Redeem` calls `writeData` by itself.
- **Proposed fix.** `Redeem` has found the folder empty, so after a failure it can remove all but `lost+found`.
- **Test.** `apiserver.TestATicketCanBeRedeemedAgainOnceTheDiskHasRoom`, marked as expected to fail.
