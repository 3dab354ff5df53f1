# When the network is slower than the cores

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
| 2.5 s | the same; newest first after 2.5 s | [the benchmark](../docs/benchmarks.md#on-separate-machines) |

Neither cure works alone. A longer timer makes each drop cost more, and pacing lengthens the queue that a short timer resends into.

**Chosen:** one figure, `prearm node --packet-rate`, which sets both. Arrivals count against it, because the tunnel is shared and a fixed
rate of replies is too fast while requests pour in and too slow afterwards; they are charged only so far, or a flood would silence the
door. The resend waits for 3.5 of each device's four packets at that rate. Without the flag nothing changes.

**Wrong guesses.** That stopping the drops would mend `growth`: at 130,000 there were almost none, and it was worse. The slowest
machine was still behind when its devices resent, the shards that it led answered no door within 3 s, and 276,000 requests were given up.
And that pacing was independent of the rule that serves the newest packet first under overload. A paced queue looked like overload, so
the oldest requests waited until they were resent. A door now allows for the time that its own pacing takes.

**Not done.** The node does not find its rate by itself, though it could watch its interface's drops. Nor does it move leaders off a slow machine.
