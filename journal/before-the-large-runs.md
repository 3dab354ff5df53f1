# Getting ready for six million homes, and for a thousand machines

**Today** both have been played: [six million homes](six-million.md), and [500 machines](thousand-machines.md). A third of the fleet turned out to be no fair ideal.

**Problem.** `large` and `thousand` are each to be played once, on machines that cost by the minute. Anything that fails only at that size must be found beforehand.
Every figure here is from one run on three crowded cores, unless it says otherwise. Neither scenario was rehearsed at its full size.

## What could have spoilt a run

| found by | hazard | cure |
|---|---|---|
| a million homes on 32 cores | handshakes choke the hosts | [switch homes on as they are answered](host.md#a-million-homes-that-did-not-arm) |
| arithmetic | 64 hosts would ask for up to five million enrolments at once. At 60,000 a second that is twice a call's timeout, and a host that was refused gave up | the observer gives out turns, for about 500,000 homes or 24 hosts, and a host asks ten times |
| arithmetic | 5.5 GB of history through the observer's one link, while every machine waits | gzip, which leaves 39% |
| a starved host | replies waited in it for 9 s, and its lag showed 0.7 | [`host_queue_ms_max`](host.md#a-queue-that-the-lag-did-not-show) |
| reading | a lost host was awaited for 20 minutes in silence | the observer names it every 10 s |

We had guessed that 994 hosts would overflow the queue of orders. They did not: with no turns all enrolled, in about 90 s. With turns they took 45 s, but those hosts also polled less often, so that is no measure of the turns.

`large-site-loss` plays `large` and then a second dip with a site lost, so that one arming answers both questions.
The ideal's nodes do not speak to each other. So a third of the homes, on a third of the machines, should give its figure at a third of the price.

## `large-site-loss`, on 15 nodes of 8 cores, an observer of 8 and 64 hosts of 4

| step | measured | for six million, by arithmetic |
|---|---|---|
| founding | at full size: 0.3 s, and 132 shards were whole within 7 s | the same |
| enrolling | 60,000 a second on 32 cores. The fleet group's leader sends 790 bytes a home, and spends 38 µs | 100 to 150 s: its link carries 4.7 GB |
| arming | a millisecond of a host's core for a home | 25 s a host, most of it while others enrol |
| pairing | [250 µs a home](pair-keys.md), over five nodes | 100 core-seconds a node: 25 s on half its cores |
| playing | | 130 s, and the notice |
| gathering | 920 bytes a home | 2.2 GB compressed: 50 s at 45 MB a second |
| settling, and reading the disks | 0.7 core-seconds a full shard | about 90 s; a guess, as fetching 12 million rows was not timed |
| checking | 52 µs a home | 40 to 90 s on 8 cores, and up to 12 GB, most of it the disks' lists of reports |
| memory | a node took 1.6 GB with 714,000 homes' replicas; hosts 8 kB a home | 4.5 GB a node, and 0.75 GB a host |

A node has 400,000 homes here, and had 143,000 in [`busy`](busy-on-machines.md), whose ideal took 6 s through the same tunnels. So we expect a wait far above 5 s, and the ideal's figure is what matters.
Compressing the fleet group's entries would shorten the enrolment most. It was not tried.

## Rehearsals

| | |
|---|---|
| `large-site-loss`, 24,000 homes on 15 nodes | every promise kept; p99 1.6 and 2.2 s |
| the first 66 s of `thousand`, 7,200 homes on 994 host processes | every promise kept. Armed in 54 s; 7 s to gather, settle and check. To fit three cores, the hosts were built to poll every 200 ms, and not every 2 |
| 60 nodes with 200 empty shards | calm for 40 s: 2.0 cores in all, 328 packets a second from a node (220 among five), and no line logged |

The sixty took 56 and 45 s to form on three cores, where [they had taken 5.3 s on eight](leaders.md). Calm alone takes two of the three. The profile was flat, links timed out and were made again, and one seat halted on a slow entry and resumed.
We put that down to starvation, and [eight cores bore that out](cheap-nodes.md#sixty-nodes-again).
