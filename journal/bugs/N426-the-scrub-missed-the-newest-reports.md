# N426: the check of stored reports missed the newest

Fixed.

- **Found by** a tester of nodes and disks, on real processes.
- **Symptom.** With the archive's `.log` damaged, a node passed its check, and went on counting as a copy. Its next start failed.
- **Cause.** The check reads through Pebble, which answers for the newest 16 MB from memory. Their only copy on disk is in a log that nothing reads before a start.
- **Fix.** The check first has Pebble flush. That writes those reports afresh, from memory, into files that it then reads. So the damage is repaired, and the node runs on.
- **Test.** `archive.TestAScrubLeavesNoDepositInALogThatItDoesNotRead` fails without it.
- **Played again** on real processes. The finder's script waits for the restarted node to stop, and so now never ends: there is no damage left to find. After the check the damaged log was gone, a table had taken its place, and the node restarted and was counted as a copy.
- **Cost.** A small table for each shelf that is checked, if anything has been stored since the last.
