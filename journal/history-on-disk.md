# History on disk

**Today** saved reports are kept outside Raft's snapshots, in each node's [`archive`](../internal/cluster/archive): a Pebble store with one block for each log entry that held reports.
The archive is synced before a snapshot is saved, and a node that lacks some of it is sent that first. "History" on this page means those blocks, and not a simulated run's record.

**The problem.** 300 events a year of 240,000 reports is about 3.6 GB. A Raft snapshot is the whole state, written again every few
minutes and held in memory to send. History cannot be part of that, yet a node must not cut its log, or count as caught up, without it.

**Options.** We built only the last.

1. *In the snapshot.* Gigabytes rewritten for each few megabytes of log.
2. *Never cut the log.* It is mostly renewals, which nobody will read again, and a start would replay years of them.
3. *A key for each report.* 240,000 inserts in the second when the storm is waiting.
4. *One block for each log entry*, under the entry's index, with a small index by minute. A replay writes the same keys again, so it is harmless.

**The one rule:** the history is synced as far as the snapshot, and the log goes on from there. Applying an entry does not sync its
block, since the log has it. Saving a snapshot syncs the history first, and records how far. A start that finds the history behind
the snapshot refuses to go on, and says why.

Old blocks can be [exported and deleted](retention.md).

**Catching up.** Blocks are written in order, so a group's part of the archive is always an unbroken start of the history and one number says how much of it a
node has, even after a power cut. Before a snapshot the leader sends what is missing, in pieces of 1 MB. The receiver syncs each, takes
one at a time over all its groups, and rests as long as the write took. It refuses the snapshot until it has everything. A backup is
the same snapshot and the same pieces, written to a file.

**A year in Pebble** (`go test ./internal/cluster/archive -run - -bench . -benchtime 1x`): 72,000 blocks of 50 kB over 12 groups, written as fast
as they would go, on a machine busy with other work. The files were still in the page cache when reopened.

| | blocks in the tree | **blocks in blob files** (two runs) |
|---|---|---|
| the whole benchmark | 26 s | 12 s, 16 s |
| slowest single write | 803 ms | 59 ms, 117 ms |
| peak memory after 10 events | 70 MB | 68 MB, 71 MB |
| after 300 | 87 MB | 68 MB, 75 MB |
| reopening | 156 ms | 101 ms, 208 ms |
| reading one event | 44 ms | 43 ms, 37 ms |

We had guessed that keys which only rise would never be compacted. But twelve groups rise in twelve places, so every flush overlaps
what is there. With Pebble's value separation only the keys are compacted, and each byte is written 2.0 times: to Pebble's log and to its blob file.

**Catching up in a storm.** A wiped node fetched 500 MB in 6.4 s, census included. A storm of 2,400 entries a second during that time had
a commit p99 of 92 ms, against 54 ms with no refill. All five nodes shared one disk, and the machine was much busier during the refill.

**Snapshots** are due after 8 to 12 MB of log, 8,192 to 12,288 entries, or [six times their size in work](calm.md#from-39-gb-a-day-to-15), by the seat's number so that a group's seats take turns. A node takes one
at a time. While a group's log grows by over 250 kB a second they are put off, up to 32 MB, so that a storm does not wait for one.
