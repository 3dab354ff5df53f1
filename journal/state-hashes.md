# Comparing the replicas' states

**Today.** About once a minute, when none of a node's logs has grown fast for 5 s, a leader puts a *checkpoint* in its log. There each seat hashes
its snapshot and the history archived since the last checkpoint, and asks the others for theirs. One that three others outvote halts, and is
emptied and refilled. If no three agree nothing is destroyed, and an alarm is raised.

**The problem.** Raft makes the logs equal. A map's order, a field left out of a snapshot or a flipped bit makes the states differ all the
same, and nobody would know until that replica led.

| what to hash | cost | |
|---|---|---|
| Each entry's answers | in every storm | Followers make no answers, and a wrong account that is not asked about goes unseen. |
| A sum kept up as each account changes | in every storm | Each new field must remember to join in. |
| **The snapshot** | see below | Chosen. It is the state by definition, and a field that it leaves out shows once a restored seat acts differently. |

Only the last was built. History is read back from the archive, not summed as it is written, so that is checked too and a storm pays nothing.

**Cost,** from benchmarks on a shared machine (`shard.BenchmarkComparison`, `fleet.BenchmarkNames`), at 240,000 devices:

| | each time | every | all five replicas |
|---|---|---|---|
| a shard of 50,000: a snapshot of 6.4 MB, and xxHash | 9 to 12 ms, and 0.4 ms | 60 s | 0.004 cores for all shards |
| the fleet group, with every name | 200 to 280 ms | about 8 minutes | 0.003 cores |

The last column is worked out, not measured; calm's budget is 0.4 cores. The interval stretches to 2,000 times the cost, so that a state
which grows for years stays cheap. A checkpoint that begins just before a storm still runs into it, by as long as it takes.

**Who decides.** Each seat judges only itself, on three equal hashes from others. If the leader collected the hashes, a wrong leader would judge the rest.

**A refill must not be the third lost disk.** An entry may be on the outvoted seat and just two others. So the seat is emptied only when three
others have applied all that it holds. We first silenced it while it waited. With two nodes down, the test for that deadlocked: the two came
back, and their census waited for the silent seat, which waited for them. Now it halts, and goes on voting, until the last moment.
The one exception is for [replicas that applied a skipped entry](bugs.md#three-replicas-waited-for-ever-to-be-refilled-after-a-skip), of which there can be more than two.

**What it found.** Every test in virtual time compares every 5 s, and fails on any difference. So far there has been none but those that we planted.

**What is left.** A wrong leader answers until the next checkpoint. Old history is not compared again; Pebble's checksums guard it. A leader
that has just restarted starts the history's span at its snapshot, which can leave a few blocks out.
