# Resends that need no tuning

**Today** nobody tells a node its speed. A resend that comes too soon is made cheap, so the timer need only be roughly right.
The cluster's rules are [one page](../internal/core/storm/storm.go), and the device's [another](../device/retry.go).

1. A request's id names the gateway that was asked first. A gateway that is over 250 ms behind **defers** resends to that gateway, if it is well.
2. In a storm a device's second and fourth resends go back to its first gateway, which merges them, unless [its waits are long](reminders.md).
3. Replies name the first wait: from the node's devices, its spare cores and whether it is behind a tunnel, or the time that the reply took if that is more.
4. Gateways forward together, every 40 or 80 ms. A batcher has one batch in flight and sends its own replies, so batches grow when a disk or a link is slow.

On one core a node, it and [the work behind the gateway](cost-behind-the-gateway.md) took a fifth off the wait and a third off the CPU. [The figures](#the-figures) below are of that time.
[The newest first](newest-first.md) came later, and [the benchmarks](../docs/benchmarks.md) measure both.

**Problem.** [The first timer](resend-timer.md) had been fitted to one network. A resend went to another gateway, which could not know that it was
a copy, and committed it again. So a timer too short for the queue doubled the work, and nodes on a slow network needed `--packet-rate`. Round it had
grown a second timer, an outbox with two classes, queues that turned into stacks, and three limits that grew with the last commit's time. All of those are gone.

## A model first

`go run ./experiments/resends` has five gateways, each one server: 3 µs a packet and 12 µs a request on one core. Its last column is for 24 worlds drawn
at random: round trips, loss, bursts, dead gateways, and costs over a range of 15 to 1 that the node's cores say nothing about. p99 in seconds, one seed.

| | home, 1 core | with a kill | field, starved | field, 4 cores | at random, over the best: median, worst |
|---|---|---|---|---|---|
| before, with a timer of 300 ms | 5.96 | 6.42 | 6.14 | 2.35 | 1.79, 3.95 |
| before, told the true rate | 2.68 | 3.34 | 3.22 | 2.35 | 1.01, 1.38 |
| **chosen** | 2.72 | 3.11 | 3.40 | 2.19 | 1.13, 1.50 |
| but no gateway defers | 3.31 | 3.61 | 4.84 | 2.19 | 1.44, 2.19 |
| but a gateway always defers | 2.83 | 3.26 | 4.33 | 2.39 | 1.21, 1.82 |
| but no extra turns for the first gateway | 3.05 | 4.20 | 3.46 | 2.18 | 1.22, 1.51 |
| but always 400 ms | 2.97 | 3.41 | 3.34 | 2.36 | 1.19, 1.68 |
| but replies name no delay | 2.72 | 3.11 | 3.37 | 2.19 | 1.15, 1.50 |
| with receipts: "I have it, wait so long" | 2.78 | 3.15 | 3.43 | 2.19 | 1.18, 1.50 |
| with reports served first | 2.60 | 2.98 | 3.20 | 2.16 | 1.19, 1.46 |
| with acknowledgements first | 3.10 | 3.40 | 3.48 | 2.21 | 1.13, 1.44 |
| with turns handed out at the true rate | 3.13 | 3.58 | 3.35 | 2.58 | 1.14, 1.67 |

Deferring is most of the gain. A rate that is measured beforehand could gain a tenth more, but it would not reach the homes: they check in every 20 s,
and a dip may last two. A reply's own delay does little in the model. We kept it because real copies cost more, and it is the only rule that sees a starved node.

## What the real thing taught us

Single runs of `storm-home` with one core a node, on shared machines whose speed wandered by a third. The counts are one gateway's, where 96,000 answers would do.

| | p99, s | what the gateway's counters showed |
|---|---|---|
| first build, 400 ms | 4.3, 4.9 | 170,000 answers. The queue formed in the inbox, where no copy is merged and no batcher looks late |
| batchers empty the inbox before each page of replies | 3.1, 4.4 | the queue moved to the batchers; 330,000 packets came in, on another machine |
| there: without deferring; with 550 ms | 5.3; 3.4 | 221,000 answers; 107,000 |
| the timer goes by the cores: 670 ms | 2.8 | about 110,000 answers. But the largest region took 2.88 s, and the smallest 2.16 |
| batchers take turns by whole batches | 2.8 | every region within 4%. A collection of garbage cost 0.3 s, so a node now collects in the dip |

That last change moves work out of the five seconds in which a storm's CPU is counted. It does not spare it.

**Wrong guesses.**

- *That copies could be made free, and the timer fixed.* A merged copy is still 3 µs of the kernel's and ours, and a chatty home sends twenty of each.
- *That a tunnel would need no special case.* Its queue is before the gateway, which sees no delay at all. `storm` on separate machines took 1.71 s with the usual timer, and
  1.28 with one that allows for the tunnel. So `udp.HeedTunnel` stays. The old code with its flag took 1.92 on those machines.
- *That every second send could go to the first gateway, always.* With two gateways dead, short leases lapsed. It now has two extra turns, and only in a storm.
- *That keeping expanded keys would halve the cost of opening.* A key that is cold in memory costs about half as much as a new one, and one pair of runs
  showed no difference. We kept them because they spare 1.3 kB of garbage a packet. They cost 768 bytes a device.
- *That twelve cores could measure this.* With seven for 240,000 homes the simulator is the slower side. Its late copies look like lost replies.

## The figures

240,000 devices, five nodes; p99 in seconds, and every run is shown. The scenarios were cut to 18 to 24 s, with the release at 9.3 s, so the last few devices were
sometimes not done. "Before" is 5725bc2. On one quiet 32-core machine, in turn, with fresh seeds and a real disk; "after" is a229329 for one core and 790caad for four:

| | cores | target | before | after | µs a device: before; after |
|---|---|---|---|---|---|
| `storm-home` | 1 | 2.5 | 3.29, 2.83, 2.84 | **2.65**, 2.31, 2.27 | 80, 70, 74; 56, 47, 48 |
| `storm-home-kill` | 1 | 3.5 | | 2.86 | 47 |
| `storm-field` | 1 | 3 | | **3.41** | 59 |
| `storm-field` | 4 | 2.5 | | **2.51** | 74 |
| `storm-starved` | 4 | 3.5 | | **4.39** | 72 |
| `storm` | 4 | no worse | 0.72 | **0.77** | 54; 49 |
| `storm-kill` | 4 | no worse | 0.93, 0.91, 0.93 | **1.00, 0.95, 0.96** | 56, 53, 52; 45, 41, 43 |

**The second `storm-kill` after the change exited 1, which means a broken promise, and its output was not kept.** Eight more runs of that commit, with one core a node,
kept every promise. It is not explained. Every other run exited 0.

On separate virtual machines at 790caad, one run each, with the scenario's own seed. A node of one core was pinned to one of its machine's four, so its tunnel ran on the others.

| | cores | before | after | ideal |
|---|---|---|---|---|
| `storm` | 4 | 1.92, with `--packet-rate 280000` | **1.28**; the target is 1 | |
| `storm-home` | 1 | 3.14 | **2.95**; 2.97 if followers apply late | 1.59 |
| the same, with 60% of the homes in one region | 1 | | 2.99 | |
| the same, with 1% sending everything a hundred times, not twenty | 1 | | 3.24 | |
| `storm-field-kill` | 1 | | 3.85; the target is 4 | |

On twelve shared cores the uneven fleet took 4.4 and 5.0 s, and the noisy one 4.3 and 5.3, against 2.8 to 3.6. In the one uneven run that we looked into,
the batchers were idle for the first 2.7 s, waiting for the simulator. `zone-loss`, `growth` and the older home rows on four cores were not run.

## After an outage

Waits grow by a third, to 1.6 s. They used to grow by half, to 3 s, so an outage draws 1.8 times the resends. In virtual time, on the home network, 99% are done 2.7 to 3.3 s after
a cut or a full outage ends (`virtual.TestTheFleetIsDoneSoonAfterAnOutage`). With a limit of 2 s, one run took 4.2. Nodes of one core name a longer wait, and so a limit of 2.7 s.

The full outage later drifted to 3.5 to 4.0 s. We suspected the census and that limit of 1.6 s, but the cause was deferring. A gateway that waited for its shard's election
left half of the resends to the gateway that had been asked first, which had been down then. Now it defers only to a node that has been up for 10 s, the life of a request.
That gave 2.3 to 2.9 s in 24 runs, against 3.5 to 3.9 s in 12.

## What remained

On one core the queue takes about 2 s to drain, and the slowest homes then need most of a second. No one cost is large: the kernel has about half, and the ideal node, which
stores nothing, spends 31 µs a device where ours spends 55 to 60. Serving reports before acknowledgements is worth 0.1 s in the model, and is not built.
A starved node still started with a timer for four cores. The losers that were built are the variants `serve-all`, `fixed-timer` and `no-key-cache`.
