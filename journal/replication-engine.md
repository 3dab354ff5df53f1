# The replication engine

**Today** the engine is etcd's Raft library over [one log for each node](one-log.md), and its entries are whole batches of check-ins. This page is about the engine of release 7561ec7a:
a hashicorp/raft v1.7.3 instance for each group, each with its own raft-wal v0.4.2. That suited twelve groups, and not a hundred.

**The problem.** A report is saved once three nodes have synced it, and 240,000 arrive at once. Versions and the ledger need one
order of events for each shard.

**Options**, each given 240,000 records of 120 bytes on five processes with real syncs, three runs (`experiments/engines`):

| | p99, s | CPU, s | stall when a leader is killed, s | an emptied node and two that lag |
|---|---|---|---|---|
| etcd, a lease for each device | 23.2 to 24.6 | 313 to 334 | not measured | not measured |
| etcd, a write for each record | 5.5 to 6.7 | 66 to 79 | 0.23 to 0.33 | not measured |
| JetStream, a message for each record | 3.0 to 3.1 | 28 to 31 | 5.5 to 7.2 | not measured |
| etcd, batches of 500 | 0.19 to 0.22 | 1.6 to 1.7 | 0.32 to 0.39 | all lost |
| JetStream, batches of 500 | 0.21 to 0.36 | 2.0 to 3.2 | 5.1 to 6.8 | waits; none lost |
| dragonboat, batches of 500 | 0.18 to 0.25 | 2.6 to 2.9 | 0.24 to 0.32 | all lost |
| **hashicorp/raft, batches of 500** | 0.15 to 0.18 | 1.7 to 1.9 | 0.41 to 0.57 | all lost |

Batching decides the speed; the engine hardly matters. We chose hashicorp/raft because the state machine is ours, its timers can
be set (JetStream's cannot), and it refills an emptied follower where etcd and dragonboat panic. The last column was left for
us to fix: see [the census](census.md). So was the stall: see [failover](failover.md).

**Versions.** We wanted raft v1.8.0. It does not build beside raft-wal v0.4.2, which imports `go-metrics/compat`, a package that
the go-metrics of v1.8.0 no longer has. raft-wal before v0.4.1 can panic on restart, so raft is the one held back, at v1.7.3.

**One file system.** Our first plan gave tests an in-memory log in place of raft-wal. That would have tested a log that we do not
ship. raft-wal lets its files and its list of segments be replaced, so both now go through Pebble's `vfs.FS`, whose in-memory
version can drop unsynced writes. The same code runs on a disk and in virtual time, and a test can cut the power before every
single write.

**What the libraries leave to us.** Those marked * have a test that fails with the cure taken out (`TestEachSafeguardIsNeeded`, with `PREARM_AUDIT=1`).

| trap | cure |
|---|---|
| The heartbeat fast path races with the main loop (raft#695) | The transport declines it |
| Leadership transfer can wedge its caller (raft#696) | Never called |
| A follower with an overruled log is sent snapshots for ever (raft#697) * | Appends are trimmed of what the snapshot covers |
| A follower commits to the end of its own log, past what the leader checked * | The transport caps the commit index |
| Replication backs off to 10 s * | The transport probes every 100 ms and reports no failure |
| A leader with a hung disk goes on leading (raft#503) * | It steps aside after 1.5 s, if three other disks are well; the node stops after 20 s for each sync that the write waits for |
| A leader syncs before it sends, and heartbeats wait behind a follower's sync * | See [slow disks](slow-disks.md) |
| A vote is saved in two writes (raft#661) | One write, in place, within one sector |
| Certain words in an error count as a granted pre-vote | The transport returns one fixed error |
| A proposal's future can wait for ever after a shutdown | We keep our own |
| A failed read of the log, or write of the term, is a panic | The seat is silenced and the node told to stop |
| raft-wal does not check what it reads * | A CRC on each entry |
| raft-wal, stopped just after a segment fills, refuses every later append * | That segment is copied at start |

The usual cure for raft#697 is a store that is emptied when a snapshot arrives. Reading the source, we dropped that: the library
goes on remembering where the emptied log ended, and looks for those entries at each append. The CRC rides in each entry's
extension field, because raft-wal stamps every segment with its built-in codec's number and so cannot reopen a log in any other.

**Cost.** Twelve groups on five nodes in one process, over loopback TLS and one shared virtual disk, with a state machine that
only stores history (`go test ./internal/cluster/multiraft -run - -bench . -benchtime 1x`). Latency runs from a node that is mostly not
the leader. Single runs on a machine busy with other work; two figures are two runs, with 20 threads and with 8.

| load | cores, all five nodes | commit p50, ms | p99, ms |
|---|---|---|---|
| none | 0.16, 0.09 | | |
| calm: 8 entries of 5 kB a second in each group | 0.36, 0.26 | 2.2, 3.1 | 9.5, 20 |
| 200 of 30 kB in each group | 4.9 | 13 | 54 |
| 20 of 300 kB in each group | 2.5 | 4.2 | 19 |
| 200 of 300 kB in one group | 2.1 | 19 | 180 |

In calm, each entry costs about 2 ms of CPU over the five nodes; in the profile, syncs, socket writes and waking threads lead.
Fewer, larger entries are the lever. Fifteen nodes were not measured here.
