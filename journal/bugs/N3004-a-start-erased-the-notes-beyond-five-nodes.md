# N3004: beyond five nodes, a start erased the notes in the machine's memory

- **Status.** Mended
- **Found by** a tester, on six and nine real nodes.
- **Symptom.** One node was down, and the rest were restarted together. Five groups of six had no leader 40 s later, and nothing was armed.
- **Cause.** A node that starts drops each group in which it has no seat, and that destroys the group's [note](../notes.md). Any change to notes that were still in doubt destroyed them all. With five nodes there is no such group.
- **Fix.** Only a new note does that. Destroying one leaves the others in doubt, as they were.
- **Tests.** `virtual.TestRestartsNeedNobodyOnSixToNineNodes`, and `locker.TestDestroyingOneNoteAtAStartSparesTheOthers`.
- **Cost.** None.
