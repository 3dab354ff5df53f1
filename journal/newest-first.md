# The newest first

**Today** four rules join [those for resends](resends.md). [The benchmarks](../docs/benchmarks.md) measure the sum.

1. A gateway whose replies queue for its cores takes smaller batches, and fills them with its **newest** requests.
2. A node measures the cores that other programs leave it. That, not the cores it can see, sets the wait that it names.
3. A node with over 32,000 devices to a spare core forwards every 80 ms, not every 40.
4. In a storm a device's first three resends do not back off.

Two rules went: a batch is no longer dropped after 3 s plus the last commit's time, only when its devices have given up on it; and the wait
that a reply names no longer depends on the queue behind it.

**Problem.** On one core the queue drained in about 2 s, yet p99 was 3.4 s. The homes in the last percent are those with a slow line or a lost packet. Served in order,
they arrive late, join the back of the queue, and do the same again with their acknowledgement. A fast home can afford to wait, and they cannot. Arrival order
already says which is which, so nothing need be added to the protocol.

## The model

`go run ./experiments/resends`; p99 in seconds, one seed. Each row adds to the one above.

| | home, 1 core | field, 1 core | field, starved | field, 4 cores | two of five dead | growth | 24 worlds at random, over the best: median, worst |
|---|---|---|---|---|---|---|---|
| in order | 2.72 | 3.17 | 3.40 | 2.19 | 3.05 | 4.45 | 1.13, 1.50 |
| newest first | 2.60 | 2.96 | 3.07 | 2.19 | 3.10 | 4.01 | 1.11, 1.50 |
| steady waits | 2.46 | 2.75 | 3.06 | 2.19 | 2.86 | 4.04 | 1.10, 1.52 |
| quick extra turns | 2.48 | 2.88 | 3.12 | 2.25 | 2.94 | 6.47 | 1.12, 1.71 |

In the last row a device that has tried another gateway tries its own again after a quarter of the wait. We shipped that against the model's advice, and [took it out again](#growth).

## On one machine

A first build with a fixed limit on a batch, in one sitting on a quiet machine, one run each. Two one-core runs shared it at a time, with 16 cores each.

| `storm-field`, 1 core | p50 | p99 | µs a device |
|---|---|---|---|
| in order | 1.88 | 3.56 | 62 |
| steady waits | 1.74 | 3.37 | 59 |
| steady waits, and a beat of 100 ms | 1.75 | 3.27 | 50 |
| steady waits, and the newest 1,024; the newest 512 | 1.39; 1.46 | 3.00; 3.07 | 56; 57 |
| steady waits, the newest 1,024, and a beat of 100 ms | 1.37 | 3.08 | 48 |

| `storm-starved` | p50 | p99 | µs a device |
|---|---|---|---|
| in order, with the timer for four cores (312 ms) | 2.53 | 4.26 | 74 |
| the newest 1,024 and steady waits | 2.40 | 4.06 | 73 |
| in order, and every home told 700 ms | 1.74 | 3.48 | 53 |
| both | 1.69 | 3.25 | 57 |

**The limit on a batch.** A fixed 1,024 would cut a slow disk's rate to an eighth. So the limit is 8,192, divided among the batchers that have replies to send. With cores to spare
there are none, and nothing changes. It needs no rate and no clock.

**A timer from a measured rate.** The starved node's trouble is the timer: copies were two fifths of its packets with the right one, and nearly two thirds without. The kernel says how idle a node's cores have been,
so the node now goes by that. But only a reply can carry the figure, and homes check in every 20 s. `storm-starved` takes the cores 10 s before the release,
so about half of the homes still send with the short timer. A node that has been starved for longer than a check-in period gets the last row. We did not make homes check in during a dip, which would be a second storm.

## Growth

A third of `growth`: five machines of 4 cores and 800,000 devices, so the same load on each node. The timer there is about 2.5 s. p99 in seconds, one run each.

| | to saved | the wait |
|---|---|---|
| in order | 5.65 | 5.98 |
| newest first | 5.57 | 5.92 |
| **and no batch dropped after 3 s, steady waits, and a beat of 80 ms** | 4.82 | 5.33 |
| and quick extra turns | 3.61 | 4.76 |
| and half the timer for an acknowledgement | 3.63 | 4.12 |
| the same with a beat of 200 ms | 3.62 | 4.36 |

The first two rows had their release 5 s after arming, and the others 19 s. Order alone did nothing here. Two homes in a hundred lose a packet of their report, and their first resend went to another gateway, which was late and
so deferred it. They then waited a second timer. Quick extra turns shorten that. And dropping old batches, which had protected a queue served in order, now hit exactly the requests that had given way.

**A wrong guess: a short timer for acknowledgements.** They overtake the backlog, so we capped their wait at 1.2 s, and at a third of the size it was the best row. At full size p99 was
**6.98 s with the cap and 5.33 without**, on the same 15 machines, though the second build was also a little cheaper. Commits took 0.25 s there, not 0.1, and the slowest machines queued in their tunnels, where nothing overtakes. So it is only the variant `short-ack`. The order that lost is `in-order`.

**A second wrong guess: quick extra turns.** They gained 0.6 s where the queue was about as long as the timer. On slower machines, at full size, it was twice as long, and they filled it with copies:
p99 was **9.91 s with them and 7.61 without**, and 8.28 for 5725bc2 with its flag. The model had said so. 1deba20 removes them, and its reverse is the variant. A short timer gains a little when it fits, and loses much more when it does not.

**`udp.HeedTunnel` stays.** On separate machines `storm` took 1.27 s with it. Without its resending of drops that was 1.63 s, and without its longer timer 1.51.
The 1.63 run, and one other of those five, broke the energy promise in the fleet's scored series. That was before d940a76 changed the scoring, and no later run broke it.

## Why an uneven fleet took twice as long

It was the noise, not the regions. 1.2 million devices on nine machines of 4 cores, on the home network; one run each, in turn, with quick extra turns.

| | p50 | p99 | p99 of the others |
|---|---|---|---|
| as `growth`: 1% send everything 20 times | 2.24 | 4.34 | |
| three quarters of the homes in one region | 2.41 | 4.49 | 3.59 to 4.38 in the other regions, against 3.55 to 4.59 |
| 1% send everything 100 times | 3.01 | 5.02 | 5.01 for the quiet homes, against 4.34: **15.4% more** |

Shards are of one size and every node is a gateway, so a large region costs nothing. But that 1% sends as many packets as all the rest. A gateway merges the copies, yet its machine has carried each of them first,
and on these machines carrying is most of the cost. Once the queue outlasts the timer everyone resends, and the noisy homes do that a hundred times too. With `short-ack`, which brings that point closer,
a fleet that was uneven, noisy and under droop took 7.70 s against 4.76, and every region was as slow as the next. Only a limit before the node, by source address, could spare it those packets.

With 240,000 devices on five one-core nodes, on separate machines, the same three took 2.23, 2.34 and 2.31 s.

## Moving the packages cost nothing

`storm` on four cores, in turn on a quiet machine: p99 was 722, 719 and 711 ms at 631b1cb, before the tree was rearranged, and 756, 687 and 675 at e1e09a2, after.
