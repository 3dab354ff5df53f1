# Comparing the replicas' states

**Today.** About once a minute, when none of a node's logs has grown fast for 5 s, a leader starts a *comparison*, with a record in its log. There each seat hashes
its snapshot and all the history that has not expired, and asks the others for theirs. One that three others outvote halts, and is
emptied and refilled. If no three agree nothing is destroyed, and an alarm is raised.

**The problem.** Raft makes the logs equal. A map's order, a field left out of a snapshot or a flipped bit makes the states differ all the
same, and nobody would know until that replica led.

| what to hash | cost | |
|---|---|---|
| Each entry's answers | in every storm | Followers make no answers, and a wrong account that is not asked about goes unseen. |
| A sum kept up as each account changes | in every storm | Each new field must remember to join in. |
| **The snapshot** | see below | Chosen. It is the state by definition, and a field that it leaves out shows once a restored seat acts differently. |

Only the last was built. At first only the newest history was hashed, and [a disk with a wrong past went unseen](disasters.md#a-disk-that-was-given-up-comes-back).
Now the archive stores a hash beside each block, and a comparison reads those: 8 bytes a block. One running sum would be cheaper still, but replicas delete expired blocks each in their own time.

**Cost,** from benchmarks on a shared machine (`shard.BenchmarkComparison`, `fleet.BenchmarkNames`), at 240,000 devices:

| | each time | every | all five replicas |
|---|---|---|---|
| a shard of 50,000: a snapshot of 6.4 MB, and xxHash | 9 to 12 ms, and 0.4 ms | 60 s | 0.004 cores for all shards |
| the fleet group, with every name | 200 to 280 ms | about 8 minutes | 0.003 cores |

The last column is worked out, not measured. The interval stretches to 2,000 times the cost, so that a state
which grows for years stays cheap. A comparison that begins just before a storm still runs into it, by as long as it takes.

**Who decides.** Each seat judges only itself, on three equal hashes from others. If the leader collected the hashes, a wrong leader would judge the rest.

**A refill must not be the third lost disk.** An entry may be on the outvoted seat and just two others. So the seat is emptied only when three
others have applied all that it holds. We first silenced it while it waited. With two nodes down, the test for that deadlocked: the two came
back, and their census waited for the silent seat, which waited for them. Now it halts, and goes on voting, until the last moment.
The one exception is for [replicas that applied a skipped entry](bugs.md#three-replicas-waited-for-ever-to-be-refilled-after-a-skip), of which there can be more than two.

**What it found.** Every test in virtual time compares every 5 s, and fails on any difference. So far there has been none but those that we planted.

**A copy is compared before it is copied.** A wrong leader that filled two empty seats made a majority with them, and the two right replicas were then emptied. So a leader sends a snapshot only after a comparison
at that index or later, in which its hash was the most common. It starts one at once if need be, which adds half a second to a second to a refill. A comparison needs a commit. So where fewer than three replicas can take
entries, as after an accepted loss, the leader sends what it has, unless a comparison has gone against it. Two copies could not have said which of them was right.

**A wrong leader's grants are in no other ledger.** With abridging gone, a leader that misapplied one entry no longer lost reports, but 7 or 8 runs of 90 broke promise 5, by 1 to 3%. The next leader filled room that the
wrong one had given away. So an outvoted leader's resignation now counts as a loss in its shard: the fleet begins a new epoch, and homes that named a plan which the ledger lacked are no longer suspects. No share is raised
for a lease and a calm, which is a price worth paying for so rare a fault. A shard alone could have relearnt its plans, but not the loans that its leader had offered.

**A fleet config needs three nodes, even from a node's own seat.** A seat that misread one digit of a contract put it in force on its node, and through that node in a shard: 70.7 kW stayed armed on a share of 60.
The refill changed nothing, since the right config had the same version. We could have mended it afterwards, with a rule for equal versions in the node and another in the shard, and the wrong contract in force until the next comparison.
Instead a seat now only *offers* its config, as peers already did, and a node takes what three offer. That removes a special case, and costs the leader's node one round trip.

**What is left.** A wrong leader answers until the next comparison, and if it has lost its place by then, nothing is relearnt. Blocks that are kept from before the newest export are not compared; Pebble's checksums guard them.
