# When the network is slower than the cores

**Today** there is no `--packet-rate` for nodes, and no pacing: [a node allows for a tunnel by itself](resends.md), and still sends again what that drops.

**Problem.** `storm` took 0.7 s on one machine and 1.5 s on separate ones, whose nodes used under two of their four cores. These were
virtual machines, and all of a machine's packets pass through one thread of a tunnel: about 4 µs each, so 250,000 a second, in and out
together. Counters showed two things. A node received 238,000 packets where 150,000 would do, which were resends. And its interface dropped
7,000 that it sent, Raft's among them, while every call reported success. There is no error to act on: the drop is below the queueing discipline.

## Measured

p99 of the wait. One run each, with fresh seeds, on three sets of machines that differ in speed, so 100 ms means little.

| `storm`: first resend after | replies paced to | p99 | packets in, and dropped, at the median node |
|---|---|---|---|
| 300 ms | | 1,514 ms | 238,000; 7,300 |
| 300 ms | 120,000 a second, and the hosts too | 2,207 ms | 301,000; 0 |
| 600 ms | | 1,301 ms | 169,000; 9,800 |
| 800 ms | | 1,253 ms | 159,000; 5,900 |
| 800 ms | 250,000 | 1,158 ms | 158,000; 2,000 |
| 700 ms | 200,000 | 1,197 ms | 159,000; 2,100 |
| 600 ms | 180,000 | 1,056 ms | 157,000; 0 |
| 700 ms | 160,000 | 965 ms | 150,000; 0 |
| 700 ms | 220,000, 260,000 and 300,000, less the arrivals | 1,022, 1,075 and 880 ms | 149,000 to 157,000; 0 |

| `growth`: first resend after | replies paced to | p99 |
|---|---|---|
| 2 s | 180,000 | 6.5 s |
| 2 s | 130,000 | 7.1 s |
| 2.6 s | 150,000, with slower hosts | 5.0 s |
| 2.6 s | 200,000, less the arrivals | 5.2 s |
| 2.5 s | 220,000, less the arrivals; newest first after 300 ms | 5.8 s |
| 2.5 s | the same; newest first after 2.5 s | [the benchmark](earlier-benchmarks.md#on-separate-machines) |

Neither cure works alone. A longer timer makes each drop cost more, and pacing lengthens the queue that a short timer resends into.

**Chosen:** one figure, `prearm node --packet-rate`, which sets both. Arrivals count against it, because the tunnel is shared and a fixed
rate of replies is too fast while requests pour in and too slow afterwards; they are charged only so far, or a flood would silence the
gateway. The resend waits for 3.5 of each device's four packets at that rate. Without the flag nothing changes.

**Wrong guesses.** That stopping the drops would mend `growth`: at 130,000 there were almost none, and it was worse. The slowest
machine was still behind when its devices resent, the shards that it led answered no gateway within 3 s, and 276,000 requests were given up.
And that pacing was independent of the rule that serves the newest packet first under overload. A paced queue looked like overload, so
the oldest requests waited until they were resent. A gateway now allows for the time that its own pacing takes.

The order of replies and the timers have [changed since](acknowledgements-first.md).

## One rate does not fit all machines

At a rate that suited four machines, the fifth dropped up to 19,000 packets in a storm, and each drop cost a device a resend's wait.
The interface's counter of drops is the only sign, so a gateway now reads it round every 32 packets. If it has moved, the gateway pauses for
4 ms and sends all 32 again. Five nodes, one run each; `growth` is at a third of its size, which is the same load on each node.

| | rate | p99, ms: without | with | most drops at a node: without | with |
|---|---|---|---|---|---|
| `growth` | 220,000; 250,000 | 5,070 | 4,489 | 9,054 | 2,114 |
| `storm-home-kill` | 280,000 | 2,425 | 2,192 | 3,066 | 243 |
| `storm` | none | 1,313 | 1,250 | 7,538 | 1,929 |
| `storm-home-kill` | none | | 1,973 | | 2,431 |

The gain is small and the runs are few, but the slowest device of `storm-home-kill` went from 6.2 to 4.4 s. We hoped that this would do away with
the flag. It does not: `storm` still needs the longer timer. Only the tunnel that has the gateway's address is watched, or another's drops would stall it.
If other traffic kept that one dropping, each core would send only about 500 replies a second. We have not seen it happen, but after 10 s of drops,
which is longer than any of these storms, a gateway now sends each packet once and does not pause, until a second has passed with no drop.

**Not done.** The node does not find its rate by itself. Nor does it move leaders or devices off a slow machine.
