# N7: an archive that had rotted still counted as a copy

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** A follower whose files of reports had been deleted caught up, and agreed with the others an hour later.
- **Cause.** A start counts keys, and a comparison reads the hash that was stored beside each block. Nothing read a follower's blocks themselves.
- **Fix.** A start fails if a file of blocks is gone. And each node reads all of its history, 10 minutes after its start and then with 6 hours' rest between passes (`multiraft/history.go`, `archive/scrub.go`). Damage stops the node, with the remedy.
- **Test.** `multiraft.TestAnArchiveThatHasLostItsReportsStopsItsNode` fails without the fix, for a file that is gone and for one wrong byte.
- **Run again.** The review's test passes. It was not run on real processes, nor with a large archive.
- **Cost.** Up to 4 MB a second of reading, so a pass over 100 GB takes 7 hours. A node that restarts more often than a pass takes never reads the end. Rot that was harmless now stops a node, so three nodes with some stop the cluster, 10 minutes after each start.
- **What failed.** With the scrub alone, a file that was gone at the start made Pebble panic at the first read, past the shield of [N13](N13-pebble-panics-on-blob-files.md). So the start checks for it.
- **Attacked.** Only by reading, which found nothing.
