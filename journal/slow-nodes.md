# A slow node is passed over

**Today** a node that is far slower than the others finds that out from its own calls, and says so. The others then serve its homes, lead its groups and ask it last for a voucher.
The code is [`laggard`](../internal/cluster/laggard/laggard.go). The first storm after a machine loses its *processor* is still long: see [separate machines](#on-separate-machines).

## The problem

One machine of seven lost two thirds of its processor, and a million homes waited 14 to 39 s, or for ever. A dead machine costs far less.
The cluster moved homes only by what it measured in calm, and dips 20 s apart leave none. Worse, three rules helped the slow node to keep its homes, since it was *up*:
other gateways left resends to it, sent its homes back to it, and let it lead.

Virtual time shows it at a fourteenth of `busy-dead-node`: 7,000 homes, seven nodes, 980 packets a second each. These are the p99 waits of seven storms, in seconds, from one run each.

| that node's link | before | worst, over the dead node's |
|---|---|---|
| sound | 8.0 to 8.6 | |
| dead | 9.3 to 9.5 | |
| 70% | 8.5 to 9.3 | 1.0 |
| 50% | 14.8, 14.1, 14.5, 29.5, 16.4, 15.1, 15.4 | 3.1 |
| 30% | 13.0, 17.6, 25.5, 15.7, 15.6, 18.6, 18.1 | 2.7 |
| 30%, from the second storm's peak | 8.5, 55.2, and then **none ended**; 90 leases lapsed | |
| 10% | 9.5 to 11.6 | 1.2 |
| 3% | 9.5 to 10.5 | 1.1 |

So the worst node is the one that is just well enough to be believed. At 10% and under, the others take it for dead.

## What to measure

[An earlier attempt](slow-in-storms.md) timed the reports coming in, and could not tell a slow node from late homes. It also gave up on round trips, since equal nodes showed 0.3 to 0.8 s and a slow one 0.9.
We logged each node's median round trip twice a second, and that conclusion was wrong: it had compared *maxima over a storm*. Side by side at one moment, they part cleanly. The node with half a link is in bold.

| s after the release | 0.6 | 1.1 | 1.6 | 2.6 | 4.6 | 6.6 | 8.6 |
|---|---|---|---|---|---|---|---|
| the others' round trips, ms | 500 | 1,000 | 40 | 220 to 300 | 340 to 780 | 40 to 100 | 40 |
| its own | **500** | **1,000** | **1,500** | **2,381** | **648** | **1,726** | **2,035** |

Late homes fill no link, so they accuse nobody. A call takes both ends' queues, so the test is: *did my call to this peer take over twice as long as that peer's own calls to the others, and 0.7 s more?* If most peers say so, the queue is mine.

| option | result |
|---|---|
| Compare a call with the figure that its own answer carries | **Failed.** When 7,000 homes joined and every link filled, six or seven of seven nodes called themselves slow, in every run. The figure was true when the peer answered, and the answer then sat in a queue. With no slow node the first storm took 10.5 s in place of 8.6 |
| Compare it with the *next* answer's figure, which is the peer's peak over a second, and count unanswered calls at their age | Chosen. In seven runs only the slow node was named, about 3 s into its first storm |
| Each node judges its peers | Not built. Two gateways that disagree send a home to and fro, and a stolen node could accuse others |
| Give the node fewer homes, in place of none | Not built. A 30% node adds 5% to six sound ones. The division that is made in calm still does that, once there is calm |
| Wait for a second round of late calls | Not built. By the table that comes 7 s into the storm, which is too late to help it |

**A wrong verdict that we kept, and then mended.** `TestStormsStayShortWhileASiteIsLost` failed under order 2. Just after a lost site came back, a survivor still had that site's homes, and lagged for that reason.
It was passed over for a minute, and the next storm took 8.8 s against a limit of 7.6. Now no lag counts for 40 s after a minority of the peers return.

**Coming back.** A node with no homes shows nothing, so it is tried again after a minute. If it is slow again it is held for 4 minutes, and then 16, as load balancers do with outliers.
At most two nodes in five are passed over at once, since the rest get their work and could be accused in turn. It keeps the lead of a group that has no majority without it: every commit waits for it there, whoever leads.

## What it gains

The same runs, through the first four storms. Each row is one run.

| that node's link | before | after | worst, over the dead node's |
|---|---|---|---|
| sound | 8.6, 8.0, 8.3, 8.3 | 8.6, 8.2, 8.4, 8.5 | |
| 70% | 9.3, 8.6, 8.5, 9.1 | **9.9, 9.1, 9.4,** 8.4 | 1.04 |
| 50% | 14.8, 14.1, 14.5, 29.5 | 9.6, 9.2, 9.3, 8.4 | 1.01 |
| 30% | 13.0, 17.6, 25.5, 15.7 | 9.6, 9.4, 9.4, 8.7 | 1.01 |
| 30%, from the second peak | 8.5, 55.2, never, never | 8.1, 9.4, 9.4, 9.5 | 1.00 |
| 10% | 9.5, 10.4, 10.5, 10.0 | 9.5, 9.8, 10.0, 9.5 | 1.05 |
| 10%, from the second peak | 8.4, 10.2, 13.3, 10.3 | 8.5, 11.0, 9.6, **13.1** | **1.38** |

A node at 70% is now passed over, which costs half a second: it was worth more than nothing. The last row misses 1.25. At 98 packets a second the node's link cannot carry even its probes, so it comes and goes.
In its slow storm the other gateways had also told homes to spread their reports over 3 s, from a rate that they had measured while they waited for it. That forecast is the next thing to replace.

In the promise check's `links`, where a node has only a thousand homes, each slow node was named only in its second storm.

We did not time the parts one by one. They are: the others stop deferring to it, and stop sending homes to it; it sends each home away with the reply to its report, and so is spared the acknowledgement; it paces those homes by calm's rate, not by its own; and it hands over its groups.

## The advice to skip

A starved machine's seats each logged an error that advised `prearm cluster skip`, for entries that then finished. A seat now only says that it waits.
`prearm status` advises a skip if an entry has failed, or has kept three seats at work for 30 s.

## On separate machines

This is `busy` on [the machines of the table](where-the-time-goes.md): a million homes, and seven nodes of 4 cores. From time zero, a real-time process took 70% of every core of one node, 28 ms at a time.
Each row is one run, in this order. The last column is the most that other tenants took from any of the *other* six nodes in a storm, which we could not control.

| that node | rules | p99 wait of the seven storms, s | the worst to "saved" | taken |
|---|---|---|---|---|
| slow | new | **18.1**, 6.7, 6.2, 6.2, 6.4, 6.5, 6.8 | 15.7 | 28% |
| dead | new | 6.4, 6.6, 6.5, 6.1, 6.3, 6.0, 6.9 | 5.9 | 20% |
| slow | new, but starved from 5 ms | 7.0, 11.1, 11.2, 10.4, 12.5, 19.0, 15.2 | 18.4 | 66% |
| slow | old | 17.8, 10.2, 9.4, 10.3, 13.2, 9.8, 8.6 | 16.3 | 46% |

No lease lapsed. The first three kept every promise, though in the third 12 homes had not finished a storm, and one record was still missing. In the last, three homes acted late, while a host ran half a second behind, so its waits do not count as results.

**From the second storm on, the slow node costs what a dead one does.** The old rules took 1.3 to 2.1 times as long, on machines that were also noisier. So the size of that gain is uncertain, and it rests on one run of each.

**The first storm is a miss: 2.6 times the dead node's worst.** The node was named only 8 s into it, and for its processor, not its calls. A wrong guess: we expected a starved machine's tunnel to queue, as the model's link does. Its calls were never late enough, so we suppose that it drops packets instead.
In calm its ticks ran under the 20 ms that counts as starved.

**Starved from 5 ms** named it 6 s after it slowed, in calm, and the first storm took 7.0 s. But that run also named three other nodes. Two of them were then truly losing 56 to 66% to other tenants, so the later storms say nothing either way. The third was named while the homes joined.
We kept 20 ms, for lack of a clean run. To try it, change `minStrain`. The better signal may be the packets that a node's kernel drops, or its stolen time.
