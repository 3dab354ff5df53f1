# Slow disks

**Today** slow disks cost time in proportion, up to about 2 s a sync. A leader syncs while its followers do, and the three quickest disks commit. Elections and readings of
capacity allow for the disks' lag. A batch now holds up to 8,192 requests whatever the disk, in place of the growing limit below: see [`storm`](../internal/core/storm/storm.go).

**The problem.** Several fault tests failed while other work saturated the machine's disk: five of the audit's trials did not recover, one storm left
181,313 devices waiting after 30 s, and capacity read zero. They passed on a quiet machine, so we blamed the disk and changed nothing. But real disks are
slow too. Once the virtual cluster's syncs took time, the fault was plainly ours: **at half a second a sync, the whole reserve was lost.**

**Measured** in virtual time, with 320 devices and a lease of 60 s (`PREARM_LONG=1 go test ./internal/sim/virtual -run SlowDisks -v`). Each cell is before → after.
With quick disks the p99 is 0.13 s. A stalling disk stops for 1 to 5 s in every ten, and as the storm breaks. The leader is the north's.

| which disks | a sync takes | p99 of the wait, s | leases lapsed | capacity calls that lacked a shard | p99 with the leader killed, s |
|---|---|---|---|---|---|
| all five | 50 ms | 1.2 → 0.47 | none | none | 2.3 → 1.3 |
| | 200 ms | 2.7 → 0.92 | none | 76% → none | 8.5 → 2.9 |
| | 500 ms | never → 2.5 | 232 → none | 95% → none | never → 5.6 |
| | 1 s | never → 3.5 | 309 → none | 95% → none | never → 11 |
| | 2 s | never → 7.2 | 320 → none | 95% → none | never → 26 |
| | stalling, each on its own | 4.0 → 3.6 | none | 30% → 2% | 6.1 → 4.5 |
| | stalling together | 4.1 → 3.3 | none | 29% → none | |
| the leader's | 200 ms | 2.1 → 0.13 | none | 3% → none | |
| | 1 s | 6.5 → 0.13 | none | 35% → none | |
| | 2 s, or stalling | 0.13 → 0.14 | none | 2% → none | |
| two followers' (one leads the south) | 200 ms | 1.6 → 0.13 | none | 2% → none | |
| | 1 s | 7.1 → 0.13 | none | 50% → none | |

One shard of 36,000 devices, with all five disks slow, went from 14 s to 1.2 at 200 ms, and from never to 5.7 s at 500 ms and 11 s at 1 s.

**With real processes,** 24,000 devices and folders in memory, `strace -e inject=fdatasync,fsync:delay_enter=…` held up the nodes' syncs. Single runs, sharing six cores. With all five
at 500 ms, 4,725 devices were never re-armed, capacity read zero and the statement lacked shards; now the p99 is 2.8 s and every answer had the full share. With one node at 1 s it went from 3.7 s
to 0.9. On a quick disk, 48,000 devices took 695 and 745 ms before, and 585 and 556 after. With a leader killed they took 746 to 883 ms before and 750 to 886 after, in five runs each.

**The cliffs**, in the order in which a slowing disk met them.

| from a sync of | what happened | now |
|---|---|---|
| any | The library has a leader sync an entry *before* sending it. A commit took two syncs, one always the leader's | The leader syncs while its followers do, and any three disks commit |
| any | All five seats filled a segment with the same entry, and the next waited for three more syncs | Each seat's segments have a size of their own |
| any | An entry took 512 kB at most, and a gateway just answered missed the next by a millisecond | After a slow commit the next entry waits an eighth as long, and takes up to 4 MB |
| about 100 ms | A reading of capacity gave up after 600 ms, and reported nothing | It waits on, up to 9 s, while a leader and a majority are within reach. It still needs its committed entry |
| about 400 ms | A gateway gave a batch 3 s to queue *and* commit. The shard did the work, and the answers were thrown away | A batch that has been sent is waited for |
| 500 ms | A voter syncs twice, and a vote counted for only 1 s from the first asking. **No election could succeed** | Voters are asked again, which needs no sync, until a majority's votes are that fresh |
| 500 ms | A candidate stood again after 2 s at most, as did the library, and so undid its own election | Probes carry each disk's lag, and elections allow for six writes of the third quickest |
| 1.5 s | Every leader stepped aside, for disks as slow as its own | Only for three that are four times quicker |
| 2 s | Heartbeats queued behind a follower's sync, and the leader resigned | They are answered at once. They acknowledge no entry |

**Why the leader may run ahead** (under hashicorp/raft; [today's library](one-log.md) counts the leader's copy only once it is synced). The library counts the leader's copy as soon as the store returns, and commits on two more.
So the transport keeps a follower's acknowledgement from it until the leader's sync is done, or three followers have theirs. Either way three disks hold the
entry. A leader that dies with entries unsynced comes back as a follower that lags, and was never counted. Every other write waits for those entries.

**Wrong guesses.**

- We first kept the serial syncs, and had a leader step aside whenever its disk was steadily slower than three others. That mended the single slow disk. But a leader
  that writes first meets the trouble first, so when *all* disks slowed it was blamed, just when an election cost most. With all at 1 s the p99 was 13 s, and at 2 s leases lapsed.
- We expected the archive to hold up the state machine. It syncs only for snapshots and when its table fills. The virtual disk does not slow the latter, so only the real runs speak for it.
- A reading at first waited whenever a leader was within reach. A leader that has lost its majority is, for 2 s, and `TestWithoutAQuorumNothingIsReportedAsArmed` failed.
- A campaign that was won at first waited for a voter that it was asking again, and that had gone. We noticed only because two of the census's safeguards could then be taken out without a test failing.
- We also let a seat defer to others for longer on slow disks. But with no leader nothing is written, so one stall that was over could hold up an election for a minute.
- After three nodes lost power, capacity took 30 s to be reported again, and we meant to have a new leader's first grant confirmed at once. It already was: the time goes in
  waiting for each device's next check-in. What helped was to elect, of equal logs, a seat that stayed up, since it can [bound the outage](lease-arithmetic.md). After
  a 5 s outage of three nodes it is back in 6.1 s, not 16.4 (`TestCapacityIsBackAsSoonAsAMajorityIs`).
  If all five restart, or a restarted one has the best log, it takes as long as before.

**Batches grow too.** A gateway sent a shard 4,096 requests at a time, and on slow disks each gateway soon holds a copy from every device. Now a batch may be that much larger for each
150 ms that the last call took, up to four times. Always four times was slower on quicker disks: 0.83 s at 50 ms. One shard of 36,000, a lease of 120 s, virtual time, three seeds:

| a sync takes | p99 before, s | after |
|---|---|---|
| 50 ms | 0.62, 0.63, 0.61 | 0.60, 0.62, 0.63 |
| 200 ms | 1.6, 1.3, 1.6 | 1.3, 1.1, 1.2 |
| 500 ms | 6.6, 7.3, 7.2 | 2.8, 2.1, 2.7 |
| 1 s | 11.4, 10.4, 11.5 | 3.6, 3.6, 3.6 |
| 2 s | 22.7, 24.9, 22.7 | 9.4, 9.4, 9.5 |

**Limits.** An election takes about seven syncs, and the shard is reported as unknown meanwhile. A device gives up a request after 10 s, and a request can take three commits, so
the next cliff is at about 3 s a sync. One slow shard delays the whole answer about capacity. A gateway has one batch in flight for each shard, so a very large shard takes more commits.
With 36,000 devices in one shard, 2 s a sync and a lease of 60 s, the p99 is 20 to 22 s. No lease lapsed in three runs; before batches grew, 19 to 31 did. A few devices were never re-armed, until [a falling offer was stated low](device.md).
To repeat these large runs, give the virtual cluster the shipped `SnapshotEvery`. Its own makes segments of 64 kB, so every entry of such a storm pays for a new one.
Nothing here helps a starved processor.
