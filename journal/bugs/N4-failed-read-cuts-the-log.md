# N4: a read that failed at start was taken for damage

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** One `EIO` on each of the three nodes that held some saved reports, as they started after a power cut, and those reports were gone. No byte on any disk was wrong.
- **Cause.** At start the log is cut at its first bad entry, and any error counted as a bad entry.
- **Fix.** An error of the operating system's stops the node, and cuts nothing. Only bytes that were read and are wrong count as damage (`raftstore/log.go`, `isValid`).
- **Test.** `multiraft.TestAReadThatFailsAtStartDeletesNoSavedEntry` fails without the fix, with three nodes.
- **Run again.** The review's test passes, with two nodes and with three.
- **Cost.** A node with a sector of log that can never be read no longer mends itself. It stops, and must be started on an empty folder.
- **Attacked.** A real node was started with one `EIO` at each of 17 places in the reading of its fleet log, and at the opening and reading of its votes, list of segments, owner and fleet config. Each time it stopped, and no log was cut. With unreadable secrets it runs, and keeps the file. Snapshots and the archive were not tried.
