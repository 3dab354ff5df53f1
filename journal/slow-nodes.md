# A slow node is passed over

**Today** a node's peers compare it with each other, by one rule for its link, its processor and its disk, and a majority decides. They then serve its homes, elect other leaders and ask it last for a voucher.
The code is [`laggard`](../internal/cluster/laggard/laggard.go). That is [the second design](#judged-by-its-peers). In a large fleet, a node [stays in use](#worse-than-none) while it has half of its processor. In the first, which this page tells of first, each node judged itself.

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

## Judged by its peers

### The problem

The runs above fill every link for 8 s, which hides a few seconds of delay. So we added a *short* storm: 2,100 homes on seven links of 1,000 packets a second, which takes 3.1 s. There a slow link cost 1.3 times a dead node, and a slow processor 2 to 4 times. The logs gave four causes.

- A node learnt that it was slow from two rounds of answers, each of which crossed its own full link. That took 3.4 s at 30% of the rate and 8.6 s at 7%. At 15% it did not happen in the first storm, since its probes timed out.
- It handed over its groups by transfers, one at a time and through that same link, and not at all while it had asked for a second of slack. Its peers honoured that slack, and so waited for it longer than for a dead node.
- After 2 s of silence both ends hung up, and no handshake got through. That is [B350](bugs/B350-three-from-starved-trials.md#the-first-storm).
- Virtual time could not slow a processor, so nothing tested that rule.

**The model of a processor.** A starved machine runs for its share of every 40 ms. Its homes' packets and its log's entries queue for that share of the link's rate, and calls between nodes wait only for its next turn. That is what the real machines showed: prompt calls, and homes unanswered. The sound machines compute in no time.

### The design

A node doubts a peer that waits twice as long as the median node does, and a margin more. It says so in its answers to probes. A node is slow if most of the others doubt it, and at least two.

| what it waits for | how that is read | margin | in a row | what follows |
|---|---|---|---|---|
| anything: it is *late* | the age of its oldest unanswered ping; or one reading of its processor, as below | 0.4 s; 0.25 in a storm | 1 | It is passed over until it has been prompt for a second, and is not named |
| its link | the round trips of pings that were answered | 0.7 s; 0.25 in a storm | 3 | It is named, and passed over for 1, 4 or 16 minutes |
| its processor | the part of its naps from which it woke 2 ms late, unless it was using two thirds of its cores itself | 0.3 | 15 | It is named, and passed over until 10 s after that ends |
| its disk | the time of a sync | 0.2 s | 50 | It is named, and given no more groups to lead |

A link is compared with the most that the median was in the last 6 s. To be late, it must be beyond that and twice the present median.
Pings do not time out, and several can be on their way, so they measure a link that is too full for probes. Of answers that come together the last is read, and after a pause that one is prompt.
The peers replace a slow leader by an election, for which they do not wait for it. It serves until they have, so a group that cannot do without it loses nothing. That deleted the slow node's transfers.

| option | result |
|---|---|
| Late by the median *now* | **Failed** where all links are full. Sound nodes there take turns to have a queue of a second, and each was passed over in turn: 34 to 68 elections in place of 20, and storms of up to 12.4 s against 10.1 dead |
| Also beyond *twice* the median's peak in the last 6 s | One false verdict in the storms of five such runs. But every short storm begins with half a second of queue everywhere, so a link at 27% was late only after 2.1 s |
| Also beyond that peak itself | Chosen. On four drawn links the worst storm was 3 to 6% shorter than with twice the peak, and on a fifth the same. A sound node was late once as the homes joined, and none in a storm |
| Name a node by that same threshold | **Failed.** It named the sound node that was late as the homes joined, and cost the next storm a second |
| Judge a processor by how late its ticks are, from 5 ms | Not built. The lateness depends on the other program's turns, and a tick of 100 ms keeps in step with turns of 40. A node that is busy by itself is late too. The *part* of random naps that are late is the part of the processor that is taken |
| Pass over a slow disk | Not built. With syncs of 3 s a storm is as short as with none slow, so it would only cost a gateway |
| Let a late node be given groups as soon as it is prompt | **Failed.** It led none, so five were transferred to it within a second, and taken away again. It now waits 10 s |

### What it gains

These are the p99 waits of the first two storms, in seconds, from one run each. "At the peak" is within the second before the release.

| that node keeps | short, before | short, after | long, before | long, after |
|---|---|---|---|---|
| all | 3.2, 3.1 | 3.1, 2.9 | 9.1, 8.6 | 9.0, 8.6 |
| nothing: it is killed at the peak | 3.9, 3.5 | 3.4, 3.6 | 10.0, 10.0 | 9.9, 9.6 |
| 30% of its link, from the peak | **5.0**, 3.4 | 3.7, 3.4 | 9.8, 9.7 | 10.8, 9.9 |
| 15%; 10% in the long | **4.5, 4.3** | 3.6, 3.3 | 9.8, 9.8 | 10.4, 10.0 |
| 7% | **4.3**, 3.7 | 3.4, 3.4 | | |
| 2% | **4.7**, 3.8 | 3.5, 3.3 | | |
| 30% of its processor, from calm | **7.5, 6.9** | 3.5, 3.4 | **12.0, 12.6** | 9.9, 9.5 |
| 30%, from the peak | **7.5, 7.3** | 3.8, 3.4 | **13.2**, 11.1 | 10.8, 10.1 |
| 10%, from calm | **14.0, 11.5** | 3.6, 3.5 | | |
| syncs of 3 s | 3.3, 3.2 | 3.0, 3.0 | 9.2, 8.5 | 9.4, 8.9 |

The runs "after" were made as the threshold for lateness was being chosen, under the first or second of those options. The processor's "before" overstates the old rule's fault, since no tick is late in virtual time. **In the long storms a slow link now costs up to a second more than it did,** which is within what one order differs from another.

On real processes, seven nodes shared five cores with 14,000 homes, on links of 5,000 packets a second. One node was struck 2 s before the release, and starved by stopping it for 28 ms of every 40. Old and new took turns, once each.

| that node | before | after |
|---|---|---|
| is killed | | 3.9, 3.7; with all later changes 3.6, 3.5 |
| keeps 15% of its link | **4.9, 6.3** | with all later changes, gateways' reminders too, 3.9, 3.6 |
| keeps 30% of its processor and its link | **5.2**, 3.7 | 3.9, 3.8 |
| keeps 30% of its processor | 3.6, 3.4, and never named | **3.8, 3.8** |

The last row is the price. So small a fleet needs little of a processor, and the node was worth keeping. No sound node was late or named in those runs.

### What the first version missed

| what was seen | cause | change, and what it gained by itself |
|---|---|---|
| On real processes the promise check's `links` never named one of its two slow nodes | We had counted answers that came together as one reading, to tell a pause from a full link. But a burst of reports holds pings up together too | Each answer counts. The same seed then named both, and held |
| A processor that was taken just after the release cost 4.4 and 4.8 s, against 3.5 dead | The mean of 32 naps took over a second to rise | The mean is of 16. One reading makes a node late, and naming takes 15. That gave 3.6 and 3.7 s |
| Once gateways reminded homes of lost packets, a link at 30% took 3.1 to 4.7 s under eight orders, against 2.9 to 3.2 dead. Under three it was never named | Passing it over cleared its queue before it was named, so it had its homes again in the second storm | In a storm, a link is also slow at twice the median's peak in 6 s and 0.25 s more. A late node believes that for 3 s. That gave 3.1 to 3.8 s, and named it under all eight |
| | Its homes acknowledge to it until it has heard that it is late | In a storm it is late by 0.25 s. That gave 3.0 to 3.4 s under ten orders. In calm the margins stay, since an enrolment or a snapshot loads one link alone |
| Where all links were full, a sound node was named under one order of three, mostly as the homes joined. The next storms took 11 to 12 s | A link was still compared with the median's peak in the last *second*, and each answer of a burst now counted | The peak is that of 6 s, as for lateness. In nine such runs no sound node was named. Under the same order, a dead node's storms took 8.9 and 9.5 s, a link at 30% 9.3 and 9.1, at 50% 8.8 and 11.0, and a processor at 30% 8.1 and 9.2 |

**Vouchers.** A leader waited for one seat for 150 ms and all of the slack that its own node had asked for. That stays at up to 4 s for ten minutes after a full link, and one silent seat then held an entry up for 4.2 s. It now allows only twice the present round trip to most peers, and that entry takes under 0.3 s. In eight pairs of runs with a slow or dead node, or none, the storms moved by under 0.5 s either way.

### What is left

- In 23 drawn schedules of `TestSlowMachineSchedules`, 17 of them with a slow link, the worst was 1.18 times the dead node's. Only five were played again after the last change. The first version missed 1.25 in three of eight links, and the old rules in three of seven, by up to 2.1 times.
- **Where all links are full, a sound node is still late for a moment,** in about half of the storms. Its groups then elect other leaders, and its homes are sent elsewhere.
  **With a site lost that costs time.** Under ten orders of `TestALongStormEndsThoughItsLinksAreFewerAndSlower`, survivors were late up to six times in the storm, which took 28.7 to 37.4 s. Whoever built the reminders saw 52 and 74 s in 2 of 16 runs, where the limit is 60, and suspects this.
  So no lateness is heeded while two nodes are away, which took 28.9 to 32.8 s under the same orders.
- The rule for a processor has [since changed](closed-loop.md#a-steady-verdict-on-a-processor).
- A node that has lost under about a third of its processor is not doubted. Nor is one that is slow by its own work, as in a long settlement, unless its pings are late.
- The naps have met only a process that is stopped and continued. A program that shares a core fairly lets a sleeper run first, so that node may be found only once it is busy.
- No machine has been slowed on purpose beside separate ones since the first design, whose first storm took 18 s.

## Worse than none

### The problem

On separate machines `busy` took [12.3 to 13.3 s](where-the-time-goes.md#with-storms-that-pace-the-next), and 9.6 to 9.9 with no node ever passed over. So we had each node log its readings ten times a second, through three runs on new machines. The first passed nobody over.

| what the readings showed | so |
|---|---|
| In a storm every sound node wakes late from 20 to 55% of its naps. Its tunnel counts as another program | A margin of 0.3 over the median is little more than the noise |
| Tenants take most in calm. One node lost 30 to 90% there, and 10 to 45% in storms, in which it took in about three quarters of the others' packets | It was doubted in 447 of 753 ticks of storm, on a verdict from calm that ended only within 0.15 of the median |
| One reading of 0.3 in calm made a node late, and it believed that for 3 s | Three storms of seven began with a node sending its homes away. Two of those nodes were sound by then |
| No node was blamed for its link. The worst pings took about 0.35 s | We had expected that to be half of the fault. It was seen once, on the slower machines, after a verdict on the same node's processor |

### Where a node stops being worth its keep

These are the p99 waits in seconds of the short storms in virtual time, with one run each. Sound nodes take 2.8 and 2.7, and with one dead 3.2 and 3.0.

| it keeps, from the peak | of its processor: never passed over | by the old rule | of its link: never passed over | by the old rule |
|---|---|---|---|---|
| 80% | 2.8, 2.8 | 2.9, 2.9 | 2.7, 2.7 | 2.8, 2.7 |
| 70% | 2.9, 2.7 | 2.9, 2.8 | 2.9, 2.8 | 2.8, 2.8 |
| 60% | 2.9, 2.8 | 2.9, 2.9 | 3.2, 3.0 | 2.9, 2.8 |
| 50% | 3.2, 2.9 | 3.1, 2.8 | 3.8, 3.3 | 3.1, 3.1 |
| 40% | 3.7, 3.6 | 2.9, 3.0 | 4.3, 3.9 | 3.2, 3.3 |

For a processor the line is at about half. The rule for links is never much worse than keeping the node, so it stays.
In the long storms, which fill every link, sound nodes take 7.3 to 7.5 s and a dead one 8.1 to 8.6. A processor at 65% took 8.1 to 10.2 if kept, and 8.5 to 9.6 by the old rule. **So there a mildly slow node costs what a dead one does, whichever is done.**

### Options

The second column replays the first run's readings through each rule. It counts the ticks of storm in which some node is passed over, once for each node, and how often that begins.

| option | ticks; times | result |
|---|---|---|
| The old rule | 735; 18 | |
| Under 45% of what the median keeps, for lateness too, and back at 65% | not comparable | **Failed.** In the model's swings a weak node was passed over 14 times, where 5 are allowed |
| That, but late only in a storm | 254; 8 | As good as the next. But drawn schedules starve nodes of small fleets, where passing over costs nothing and a starved leader delays each commit. It would have changed those for no gain |
| **Under half of what the median keeps, if storms need every node** | 271; 14 | Chosen. It changes one margin. Storms need every node if calm foretells that they keep the mean node busy for a second |
| Give a slow node a smaller part | | Not built. It alone could help the long storms. But a home hears of its new gateway in one storm and uses it in the next, and what tenants take changes within 10 s |

A needed node whose processor is 0.15 beyond the median is also no longer held for its link. That has only a unit test behind it.

### What it gains

- In the other two runs' readings, the ticks fell from 78 to none and from 104 to 57.
- With two of seven machines at two thirds of their processors, the short storm takes 1.07 times a sound cluster's. The old rule named both, and broke the test's limit of 1.15.
- In the long storms a processor at 50, 58, 65 and 80% took at worst 8.5, 8.3, 9.4 and 8.4 s. Ten drawn schedules with a slow processor or disk, and one with a slow link, stayed within 1.25 times a dead node. Nine schedules of other families kept their hashes, six of them with starved nodes.
- **On the machines the gain is not shown.** The loss did not recur on these quicker ones: the mean wait was 6.9 s with nobody passed over, 6.1 by the old rule and 6.0 by the new, in one run each. Tenants took up to 25, 18 and 12% of a node. The new build is quicker than [the last release](benchmark-runs.md#every-row-at-one-commit), but so was the old rule here.

On 14 and 28 nodes, some node was still late for a moment 10 and 33 times in a run. We did not log whether those clusters counted as needing every node.
