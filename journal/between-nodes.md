# What nodes say to each other

**Today** batches, answers and log entries of 1,300 bytes or more are compressed with S2.
The time between entries no longer goes by the number of groups: [`storm`](../internal/core/storm/storm.go) has the present rule.

**Problem.** With 2.4 million devices [the network is the limit](packet-rate.md), and a node's machine carried a million packets where
the devices' own were 640,000 and their resends. Counters on every call between nodes gave this, for one storm of 240,000 devices:

| hop | bytes a device | messages |
|---|---|---|
| gateway to leader | 54 | 842 |
| leader to four followers | 270 | 1,942 |
| answers to gateways | 36 | 845 |
| in all | 361, or about 67,000 segments | 7,191 writes |

## Fewer bytes

We tried each compressor on the 1,493 larger batches of that run, 619,000 requests.

| | requests shrink to | answers to | ns a request, to pack and unpack |
|---|---|---|---|
| Huffman alone | 70% | 58% | 94 to pack |
| **S2** | 62% | 35% | 84, 47 |
| S2, better | 57% | 32% | 205, 38 |
| zstd, fastest | 51% | 23% | 232, 88 |
| zstd, default | 48% | 22% | 320, 47 |

**Chosen:** S2, on batches, answers and whole entries, unless they fit one packet. An entry is packed once, and then sent four times and
written five. zstd would spare about 1.5% more of a node's packets, by our arithmetic, for twice the CPU and an encoder to keep. Naming a
device by its place in the roster would spare six random bytes of each request, but an entry could no longer be read without its shard.

Two storms then sent 56 and 61 MB in their two busiest seconds, against 87. A storm writes 107 MB to disk, against 143, and calm 2.4 MB/s
against 2.9. Simulated devices are all young, so their numbers are more alike than a real fleet's, which would pack less well.

A node from before this change could not read a packed entry, so that upgrade [could not be rolled](backup.md#across-versions).

## Fewer small segments

Every gateway calls every shard once an entry, so the small messages grow with nodes times shards. We gave 15 nodes the many shards of
`growth`, with a twentieth of its devices, on a loopback of MTU 1500, and read the kernel's counters for six seconds. Calm accounts for 144,000 of each.

| least time between entries | TCP segments | µs a device | p99, ms |
|---|---|---|---|
| 10 ms | 267,000, 266,000 | 322, 283 | 1,568, 1,377 |
| 25 ms | 222,000 | 295 | 1,485 |
| 50 ms | 203,000, 207,000 | 247, 236 | 1,321, 1,289 |

**Chosen:** a millisecond for each group, from 10 to 50. A small cluster keeps its short wait.

**A failed measurement.** At a fifth of `growth` the 20 cores were overloaded, and a slow commit spaced the entries whatever the setting.

## In `busy`

Counters on one node's calls, over the 16 s round a storm, less calm's: 43 MB of appends, 25 MB of check-ins and their answers, and 13 MB of questions to the seat that vouches.
Those [machines](busy-on-machines.md) carry about 200,000 packets a second, of any size. At a storm's peak 25,000 to 35,000 of them are between nodes. So halving those bytes would gain about 7%, and the options that we know [each spare less](storm-costs.md#the-bytes).
Needless resends cost as much, and [went first](lost-site.md). A storm's bytes were not cut.
