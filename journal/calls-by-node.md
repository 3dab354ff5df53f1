# Making the path's cost go by nodes and homes

**Today** a gateway makes one call a beat to each node. A node's leaders begin their entries together, an idle shard makes none, and an entry does not grow with the number of shards.
[One log](one-log.md) did the same for Raft, and gained more.

**Problem.** `busy` has 110 shards. With a twentieth of its homes, seven nodes used 2.1 cores in calm. Besides Raft, we found five costs that went by shards.

| | in `busy`, each second | now |
|---|---|---|
| A gateway had a goroutine, a timer and a call for each shard | up to 6,900 calls in a storm | up to 610, and some for stragglers |
| A reading of capacity made a call for each shard | 550 | 35 |
| An idle shard made two entries a second | 220, with every home gone | one an hour for each |
| Twice a second, each shard's entry held every other shard | 24,000 neighbours, written and decoded five times | one sum, unless the shard has a loan or a gap |
| Each entry sorted all shards' evidence of calm | once an entry | once a round |

Those counts are arithmetic. The gain of all five, with [the smaller heap](node-memory.md), is one run each on a quiet machine. We had no time on it to take them apart.

| | bc432444, with one log | d8da90eb |
|---|---|---|
| a quarter of `busy`, one core a node: p99 of the first storm | 5.55 s | 4.78 s |
| its node CPU for a home, in 5 s; the cluster's cores at the start | 129 µs; 2.19 | 110 µs; 1.93 |
| `storm-kill`, which has 11 shards | 1.14 s; 67 µs | 1.18 s; 78 µs |
| `storm-field` | 3.57 s; 66 µs | **4.10 s**; 72 µs |

So it gains a seventh with many shards, and nothing with few. The last row [was the pacing](storm-pacing.md), as far as we can tell.

## A slow shard in a shared call

| option | |
|---|---|
| Reply when all have answered | One shard with no majority would hold up sixteen |
| Ask again for the slow one | Its requests are logged twice, and a repeat may not be answered with more bytes than it sent |
| The leader pushes answers in calls of its own | The gateway must then work out by itself that a batch was lost |
| **Reply with what is ready, and keep the rest under a ticket** | Chosen. The asker claims the rest with a second call, so a lost call still means "ask again" |

A finished answer waits 15 to 30 ms for the others, and only once: the slow shard is sent nothing more until it has answered.

## Rounds

Shards that begin together share a sync, a voucher's signature and a message to each peer. A round waits for the farthest gateway's call, up to 20 ms.
Before, with sites 30 ms apart, the near gateways got one entry and the far ones another. A crowded node has one round a beat.

## Rest

A shard rests when nothing in its ledger can expire and no loan is open. A home, an order, an assignment or a loan wakes it. So does spare cover, if it has a share to lend.
Its floor is zero, so a reading of the reserve needs no entry to be safe.

**A mistake.** At first every reader of all shards took a resting shard's last summary. But an export cuts at that summary's index, and a contract is checked against its fallbacks. Those readers make an entry.

**What it costs.** If another leader ends a rest, the slow clock misses it, so a rest is an hour at most. A restore may take a resting shard's forgotten time to begin up to an hour early.

## Sweeps

[Calm](calm.md) had the ledger's sweep at 0.2%, on a perfect network. On a lossy one some home is always overdue, so every replica read every account four times a second: 7% of one profile.

| `BenchmarkSweep`, 700,000 accounts | ms |
|---|---|
| reading each account | 28 to 32 |
| its next deadlines kept in the account | 19 |
| **the deadlines side by side** | 3.5 |

**Wrong guess.** We took the cost for arithmetic. It was the stride through memory.
