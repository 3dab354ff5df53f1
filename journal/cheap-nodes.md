# What one more node costs

**Problem.** At 7561ec7a an idle node sent 306 packets a second among 5 nodes, and 2,685 among 60. Each move of a seat sent the whole fleet config between all pairs of nodes, and each added node sent every home into a handshake.

All figures here are single runs of real processes, on four cores of a busy machine. Trust the counts more than the times.

## Pings and news

Raft's probes had already been made flat. Two things still went between all pairs.

**Pings.** A node pings four idle peers in each tick, in turn. It also pings any peer that owes an answer or has a call in flight, so a call still fails within a second of a cut. With five nodes nothing changes.
An idle peer's silence is noticed up to a round later, which is 3 s among 60.

**News.** With over eight nodes, the lowest that a node reaches gathers the shards' summaries, and the rest ask it 100 ms later.

| option | |
|---|---|
| Ask only the nodes that lead | Flat only while there are few shards |
| Gossip with four peers | About three rounds among 60, by arithmetic. News would be stale, at 2 s, almost as it arrived |
| **One relay** | Chosen. Only the relay's packets grow with the cluster |

Nothing rests on the relay. A node asks a leader itself if the news of its shard is 1.3 s old, and throughout a hand-over. News is passed on once, with its source's name, and is dropped if either node is removed.

| 10 empty shards | packets a second from a node, on average | cores in all |
|---|---|---|
| 5 nodes | 201 | 0.08 |
| 15 nodes | 256 | 0.26 |
| 60 nodes, with neither change | 1,366 | 2.44 |
| only the pings | 744 | 1.42 |
| only the relay | 1,075 | 2.10 |
| **both** | **256** | 1.08 |

With 200 shards it is 216 among 5 nodes, and 316 among 60. Two earlier runs of "only the pings", and one of five nodes, were thrown away: the machine stalled for half a minute in each.
Bytes still go by shards, at 330 to 360 kB a second for 200, since a summary is sent again though it has not changed.
Empty shards have no [lease](share-leases.md) to renew. Those that do cost their leader eight calls a second, at any size.

## The fleet config

An offer is a patch of the last config that the peer kept. Signatures still cover the whole config's hash, so a patch is trusted no more than a config was. After any failure the whole one is sent.
A node decodes each config once, however many peers offer it. The rules moved to a core, [`agreement`](../internal/core/agreement/agreement.go).

A patch has one edit for each top-level field: what lies between the bytes that the two share at its start and at its end. Zstandard with the old config as its dictionary would do better on scattered changes, but needs an encoder of megabytes for each config. We did not try it.

| 20 s of growing from 5 nodes to 9, with a config of 1 MB | kB a second from a node | cores in all | new configs |
|---|---|---|---|
| whole configs, each decoded once | 8,239 | 2.36 | 25 |
| **patches** | 387 | 1.45 | 35 |

About 170 kB a second of each is news. Each node still encodes and saves the whole megabyte for every change, which is what is left to gain.

## Homes

A new directory used to call for a new secret, only because a handshake is how a home fetches the directory. A directory that only adds nodes now calls for none.
A home that is told of a node which it does not know, as a gateway or a seat, fetches the directory and keeps its key. That spares a welcome of 165 µs for every home, and the directory for each home that has no use for the node.

| option | |
|---|---|
| Each request states its directory's serial | Bytes in every check-in, for a rare event |
| Each reply states it | The same, and every home would fetch it |
| **Ask on hearing an unknown node's number** | Chosen. No message changes |

A device that was written before this learns of the node with its next key, within a day. Removing or replacing a node still makes a new secret at once. This was tested for its messages, and not timed.

## Sixty nodes again

They had [formed in 5.3 s on eight cores](leaders.md#probes), and later [in 45 to 56 s on three](before-the-large-runs.md#rehearsals). Was that a regression?
`experiments/many-nodes PREARM 60` played the earlier commit and a draft of b8fa7205 in turn, on a quiet machine, with 200 empty shards.

| | 4504c8c6 | later |
|---|---|---|
| on eight cores: whole after, s | 6.8, 5.9, 6.0 | 5.2, 5.1, 4.8 |
| CPU until then, s | 47, 40, 40 | 36, 36, 33 |
| cores in calm, in all | 2.9, 3.0, 2.8 | 2.8, 2.7, 2.9 |
| packets a second from a node | 322, 321, 321 | 294, 293, 297 |
| lines logged in 15 s, from 10 s after it was whole | 0, 0, 0 | 7, 7, 9 |
| on three cores: whole after, s | 55, 37, 38 | over 70, three times |

So the 45 s were starvation: calm alone wants nearly all of three cores. With enough of them, forming is quicker than it was. With too few it is slower, and we did not find why.
We did not keep those lines of log. One more run, of f4670d64 on eight cores, was whole after 4.6 s, took 3.1 cores and logged nothing.
