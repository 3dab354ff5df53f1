# O541: every node ran out of files just after the commit of an upgrade

Fixed.

- **Found** by a tester of the operator's tools, with 360 shards and a limit of 1,024 open files.
- **Symptom.** All five nodes stopped with "too many open files", and again at each start. The old version was refused by then.
- **Cause.** Each seat with an old snapshot had a process of the bridge, with three files and 28 MB, until its group's first new term. The commit's trial reads one group at a time, so it passed.
- **Fix.** One process holds all of a node's old states. Calls go over its standard input and output with `net/rpc`, so groups still replay side by side. It ends with its last state. A panic fails only the state that caused it.
  `prearm-format-2` uses `prearm-format-1` in the same way. That still answers the release's way too, since the release may be running when it is installed.
- **Not chosen.** A bound on processes would make a seat wait for other groups' elections, which may wait for that same bound on other nodes. Parking states as snapshots would start a process and copy a state at each turn.
- **Test.** `scripts/upgrade wide`. Its first form lowered the limit to 160, which a node refuses, so now the nodes inherit 864 open files.
- **Cost.** If that one process is killed, every seat of the node that is not yet converted halts, where one did. Restart the node.
- **Found on the way.** On crowded cores `scripts/upgrade disks` failed: one shard compared no states for three minutes after the switch. Its last comparison had been replayed through the bridge, and the wait for the next is 2,000 times what the last one took.
  That time is not logged, so the cause is inferred. A conversion now forgets it: `TestConvertedStatesAreComparedHoweverSlowThePredecessorWas`.
