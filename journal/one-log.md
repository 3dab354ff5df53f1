# One log and one call for all of a node's groups

**Today** each group is a `RawNode` of go.etcd.io/raft v3.7.0: a state machine with no goroutine, timer or I/O. A node has one write-ahead log, and one line of calls to each peer.
A group that has nothing to commit costs an empty append twice a second, which shares its call with all the others.

**The problem.** `busy` has 110 groups on seven nodes, so a node has 78 seats. Each was a hashicorp/raft instance with its own goroutines, timers, files, syncs and calls.
We ran its first storm at a twentieth of its homes (50,000), on eight busy cores. In calm the seven nodes used 3.4 cores and wrote 16 MB a second, for about 1,000 renewals a second.
In the storm's profile, 31% was signatures, and 21% was under the library's goroutines, half of that in its log's syncs. Applying the entries was 7%.

## Options

| option | verdict |
|---|---|
| Keep hashicorp/raft, over a shared log and a batching transport | Not built. Its stores and transport block, so each group keeps about a dozen goroutines and their timers, and a follower cannot answer for many groups after one sync. All the workarounds stay |
| Small regions share a group | Not built. It does nothing for a fleet of many full shards, and one bad entry would halt several regions |
| dragonboat | It has this design already, but brings its own transport, clock and disk, so neither the census nor virtual time fits. It panics on an emptied follower ([measured](replication-engine.md)) |
| **etcd's `RawNode`** | Chosen. CockroachDB drives thousands of groups with it |

**No loop for the node.** We expected one goroutine to drive every group. It proved unnecessary: each replica has a lock, and whoever has an input takes it. The batching comes from the two queues that the output goes to.

| the log on | verdict |
|---|---|
| Pebble, as keys and values | Not built. Entries live for minutes, so each would be flushed and compacted as well as logged. It also syncs under a mutex, which stops virtual time, so slow disks could not be tested |
| Pebble's `record` package | Not built. It frames records in blocks for reading from the start. We read single entries by offset, and want damage to cost one record |
| **Files of records, each a length and a checksum** | Chosen. The framing is 40 lines. The index and reclaiming would have been ours under either of the last two |

## The log (`internal/cluster/raftstore`)

- **Each record stands alone.** It has its group, index and term, and *the term of the entry before*. At a start, the last record written for each index wins, and the log is the chain of links from the snapshot on.
  By Raft's Log Matching property such a chain is a prefix of some leader's log, whatever is missing. So truncation needs no record, a damaged record makes one group's disk merely old, and files can be deleted in any order.
- **Reclaiming.** An idle or halted group would keep every file for ever. Forcing a snapshot on it is the usual cure, but a halted replica can take none. So once half the log is waste, the emptiest file's live records are copied forward.
- **A random number in the replica's folder marks its records.** So founding or dropping a group is one change to a folder, and needs no open log.
- **Syncs overlap.** With one at a time, a commit would wait for the sync under way and then its own, where separate files had taken one. A batch begins 1 ms after the last, or an eighth of a sync later on a slow disk.
  They end in order, since Linux reports a lost page to only one of them.
- **A start syncs the folders.** A second reader found that a killed process can leave a new file or a rename unsynced. The next one saved entries that hung on it, and a power cut then took them all.
- **Format 1's files** are read by 130 lines of our own, so neither hashicorp module is linked. Saving the folder's number is what completes the conversion.

## The calls (`internal/cluster/multiraft/line.go`)

- A follower's answers ride in the reply, after its one sync. One-way messages, as etcd sends them, would take twice the packets over a mesh of calls.
- The library tells every follower of each commit at once. Those appends are empty, and wait up to 100 ms for company.
- Calls overlap, as syncs do. With one in flight, a commit between sites 30 ms apart would wait half a round trip more on average.

## What the library leaves to us

| trap | cure |
|---|---|
| It never sends again what a follower once acknowledged, so an emptied seat is never refilled | The seat is removed and added again, in the leader's memory only |
| A heartbeat with a commit index past an emptied log is a panic | No heartbeat is ever sent. An empty append checks the log first |
| It applies only what the leader's own disk has, so a slow leader would hold up three quick followers | It is told at once that entries are readable, and only after the sync that they count |
| It reads committed entries under our lock, which at a restart means from the disk | It is told that they are applied. The replica's own goroutine reads them |
| Election timeouts come from crypto/rand | It is never ticked. [Our elections](failover.md) gained the backstop that hashicorp/raft's timers had been |
| A store's error is a panic, and so is asking for a snapshot where there is none | The replica is silenced, and the library told that the entries are compacted and the snapshot is not ready. We missed the second; `TestACorruptEntryIsNeverSent` found it |

**Sleep, or a roll call?** We meant an idle group to send nothing. But then a follower that restarts empty, or has missed an append, needs a way to wake its leader, and a leader whose followers are all
in their census never learns that it should step down. An empty append twice a second covers all three, for about 20 bytes a follower.

## What it gains by itself

Seven node processes with 101 groups and no homes, on four cores of a busy machine. The commits just before and after the change ran in turn, three times. Idle shards still made entries then. Figures are for one node.

| | 30666b48, hashicorp/raft | bc432444, one log |
|---|---|---|
| cores | 0.183, 0.170, 0.201 | 0.160, 0.155, 0.157 |
| packets a second | 915, 785, 936 | 423, 416, 404 |
| disk writes, GB a day | 65, 60, 63 | 37, 36, 32 |
| memory, MB | 87, 87, 88 | 61, 60, 60 |

**We expected far more of the processor.** We did not profile that idle cluster. Once idle shards also stopped making entries, a node with 201 seats used 0.04 cores.

We have no timing of a storm for this change alone. The run at the top of this page, repeated at ec2c1bd2 with other changes in too, used 2.1 cores in calm and wrote 3.4 MB a second. In its storm, writing the log fell from 12% of the profile to 6%.
Its p99 was *worse*, 21 s against 7.9. Both were single runs on a machine with a load of about 100, where the nodes got 0.47 and 0.64 of a core each, so neither wait says much.

## Snapshots in parts

A snapshot was one message, so above 268 MB a group could be neither backed up nor refilled. Both now send 4 MB at a time, and a backup's file has it in as many frames.
Two leaders may compress one state differently, so a backup that meets a new leader starts that snapshot again. A machine still makes and takes its snapshot whole, in memory.
