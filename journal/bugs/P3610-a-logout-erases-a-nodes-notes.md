# P3610: a logout erases a node's notes, unsaid

- **Status.** Open
- **Found by** a tester who tried other projects' reports, on real nodes of 0.3.0.
- **Symptom.** Run a node as an ordinary user, and empty `/dev/shm`, as systemd does at a logout. Stop two other nodes, and then kill and restart this one. Changes still fail a minute later. The shipped unit is not affected.
- **Cause.** `locker/memory.go` goes on writing to the deleted file.
- **Proposed fix.** Notice that the file has gone, and write the notes anew.
- **Test.** Marked as expected to fail: `locker.TestNotesAreWrittenAnewIfTheirFileIsDeleted`.
