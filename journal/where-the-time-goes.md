# Where a million homes' wait goes

**Today** a storm of `busy` takes about 6 s at the 99th percentile, and these machines could not do it in under about 3.3 s. Half of the nodes' time goes on moving packets, and a fifth on the product's own work.
The tail is homes that lost a packet, and then waited about 4 s to resend it.

## The questions for separate machines

One machine of 32 cores cannot play `busy`, whose seven nodes alone take 28. Nor can it show what a machine that loses its processor does to its own network.

1. In a storm of a million homes, what are the machines doing, what do the homes wait for, and how far is that from the least that this hardware could need?
2. Passing over a slow node works in virtual time, where only links can be slow. Does it work when a real machine loses 70% of its processor, and does it accuse sound ones? [Its own page](slow-nodes.md#on-separate-machines) has the answer.

The smallest cluster that answers both has seven nodes and 20 hosts of 4 cores, and an observer of 8. They are virtual machines at three sites 30 ms apart, with packets of 1,500 bytes, which pass through a tunnel on their own cores.
`large`, with six million homes, was not run.

## The table

This is one run of `busy` with the rules of 631aee1e (built at d3579e67), which kept every promise. `experiments/machine` played it, `experiments/steps` gave the homes' times, and `experiments/machine-load` the machines'.
The second storm is the typical one, and the seventh the worst. All seven took 6.6, 5.9, 6.1, 5.9, 6.7, 8.0 and 10.3 s, and 5.8, 5.2, 5.2, 4.8, 5.8, 7.0 and 8.4 s to "saved".

| | the typical storm | the worst storm |
|---|---|---|
| **p99 wait** | **5.9 s** | **10.3 s** |
| the limit: 4.4 million packets, at the sum of each node's best second | 3.3 s (1.34 million a second) | 3.6 s (1.24 million) |
| the wait, over the limit | 1.8 | 2.9 |
| *Each phase's end, in seconds from a home's release: half, 90%, 99% and the last of the homes* | | |
| the report is sent | 0.08, 0.15, 0.31, 0.36 | 0.12, 0.24, 0.58, 0.66 |
| it is saved | 2.0, 3.6, 5.1, 22.6 | 2.2, 4.4, 8.3, 27.1 |
| the fresh plan is recorded | 3.4, 4.6, 5.9, 22.9 | 3.9, 6.5, 10.2, 27.6 |
| the long tail, from 90% to the last | 18.3 s | 21.1 s |
| the 20 hosts, each by its own p99: half, 90% and the last | 5.6, 6.0, 6.8 | 10.2, 10.5, 10.6 |
| *One request, the typical and the slowest 1%, in seconds* | | |
| a report | 1.9; 5.0 | 2.1; 8.2 |
| an acknowledgement | 1.2; 3.5 | 1.3; 5.3 |
| *The nodes' 28 cores, until 90% of the homes were done* | | |
| computing: the node's own code | 20% | 18% |
| sending and receiving: the kernel, and the tunnel | 52% | 45% |
| waiting for a disk | 0.7% | 0.7% |
| taken by other tenants | 10% | 12% |
| idle | 17% | 24% |
| taken from each node | 6, 24, 7, 3, 12, 5, 8% | 11, **50**, 2, 8, 4, 4, 3% |
| the hosts' cores that were idle; the most taken from one host | 48%; 64% | 57%; 49% |
| *The slowest 1% of the homes* | | |
| resent their report; their acknowledgement; neither | 82%; 27%; 0.0% | 83%; 39%; 0.0% |
| their median report; acknowledgement | 5.8 s; 0.5 s | 8.8 s; 1.6 s |
| the most of them on one host (an even part is 5%) | 20% | 8% |

**How the limit is counted.** A home needs four packets, and the chatty homes' copies make that 4.4. Each node's best rate is the most datagrams that its kernel took in and sent in any one second of that storm.
With the last round trip of a slow home's line, the limit is about a second more. The table's "sending" is all kernel time and all other programs' time, so it includes the system calls for the disk.
A disk had work for 7 to 22% of the time, on any node.

## Why the last ones were last

- **They lost a packet, and waited for a timer.** Every one of the slowest 1% had resent something. The median such home had its report saved after 5.8 s, when the nodes had little left to do, and its acknowledgement then took only 0.5 s.
  A second or third loss makes the last homes: 15 to 27 s.
- **Many more resend than lose.** The homes' lines lose 2% of round trips, but 21% of homes resent their report. So a home sent 2.7 to 3.0 packets, where 2.2 would do, and those copies take the very resource that is short.
- **In the worst storm one machine was slow.** It lost half of its processor, and answered 23,000 packets a second of the 46,000 that it took in. The other six stood 24 to 30% idle, and waited for it.

## What to do about it

| what the machines did | so |
|---|---|
| They were busy, and mostly with packets | Fewer packets matter more than cheaper code. Removing *all* of the product's own work would free a fifth of the cores. Removing the needless copies would spare 10 to 15% of the packets |
| The tail is a timer | A home cannot tell a loss from a queue, so it waits as long as the queue may be. If no queue built, it could resend within a second. That is worth about 1.3 s of the p99, which is the distance from 90% to 99% |
| One machine held up the rest | Its work must move. That is [done](slow-nodes.md), but for the first storm after a machine loses its processor |

What the nodes wait for while idle was not measured inside them. The idle time includes the storm's first half second, in which most reports are still on the homes' lines.

## With slow nodes passed over

The same machines, half an hour later, and one run. No node was called slow. The storms took 6.0, 5.9, 6.5, 5.8, 6.7, 6.3 and 6.1 s, and 5.5, 5.2, 5.8, 4.9, 6.1, 5.5 and 5.1 s to "saved". Every promise was kept.
The nodes' cores were 19 to 22% computing, 51 to 53% sending, 0.7% on disk, 5 to 8% taken and 18 to 23% idle. No node lost over 20%, so this shows no cost, and says nothing of a gain.

## With reminders, and peers that judge a slow node

Virtual time has no kernel, and one machine cannot give seven nodes four cores each. So three questions are left for the same 28 machines. The old build is 1c81c59a, and the two take turns.

1. Do [reminders](reminders.md) shorten the p99, and do a home's 2.7 to 3.0 packets fall? Does the reports' spread cost the kernel its batching?
2. Is the *first* storm beside a machine that has lost 70% of its processor now as short as beside a dead one?
3. What does the loss of a site cost?

Each row is one run of `busy`, in this order, and kept every promise. The first new build was c7b063a7, and the others 28b60079. After the second run we swapped the two worst machines, and a third then became as bad.

| build | p99 wait of the seven storms, s | to "saved" | packets that a home sent | taken by other tenants: the mean node; the worst |
|---|---|---|---|---|
| old | 13.9, 12.1, 11.3, 10.0, 12.2, 11.1, 11.7 | 8.5 to 12.1 | 2.9 to 3.3 | 15 to 21%; 55 to 70% |
| new | 13.4, 12.1, 11.6, 12.8, 13.3, 12.9, 13.7 | 10.7 to 12.3 | 2.9 to 3.3 | 16 to 23%; 58 to 64%, and a second as bad in five storms |
| new | 9.6, 10.1, 9.8, 9.7, 10.5, 10.7, 10.3 | 8.4 to 9.7 | 2.8 to 3.0 | 13 to 21%; 38 to 54% |
| old | 8.9, 8.6, 8.2, 9.6, 10.2, 9.0, 8.8 | 6.8 to 9.0 | 2.7 to 2.9 | 9 to 14%; 14 to 31% |
| new, with that third machine dead | 10.5, 10.7, 12.3, 11.0, 13.0, 11.6, 13.8 | 9.6 to 12.8 | 3.0 to 3.7 | 6 to 12%; 8 to 28% |
| new, with a site lost from the third storm to the fifth | 10.7, 10.1, 12.4, 15.4, 18.4, 16.2, 13.8 | 9.1 to 17.5 | 2.9 to 3.7 | 8 to 15%; 20 to 46% |

No lease lapsed, and no record was missing. In the second and fifth runs, two and three homes had not finished the last storm when the run ended. We gave up one more run, with a machine slowed on purpose, since two others were already slow.

**These runs show no gain, and suggest a loss of a tenth or more.** The new build was the slower in both pairs. It also had the worse machines in both, so those alone prove nothing. But its run with a dead node had the quietest machines of all, and took 1.3 times as long as the old build with seven nodes, where the missing node explains 1.17.
All are far from the 5.9 s above: a node's best second carried about 145,000 packets, where it had carried 190,000. The targets, about 6 s and 9 s with a site lost at that rate, are missed.

The third and fifth runs answer the second question only in part. Beside a machine that others had slowed by half, the first storm was no longer than the rest, and all were shorter than with it dead. But it was slow long before the first storm.

The runs also show three faults, whatever the noise.

- **A slow node tells its homes to wait.** It works out a spread from its own low rate, and that reaches 12 s. In four of the seven storms of the third run, over 1% of the homes first sent their report after 5 s. In two, 44% of the slowest 1% had resent nothing: they had only obeyed. The spread should be that of the nodes which will serve them.
- **A node that has lost half of its processor is passed over, and taken back, every few seconds:** 47 times in that run, counting the others' moments. Its best second in a storm was between 14,000 and 88,000 packets, against about 145,000 for the others.
- **Copies did not fall.** A fifth of the homes still resent their report, since it waits longer than their timer. Acknowledgements were resent twice as often, 11 to 16% against 6 to 7%; a reminder that is answered counts as one. Each of the two gateways that were read had sent about 11,000 reminders in two storms.

The reports' spread put off the median report by half a second, and the median "saved" was later by as much. On these machines the processor is the link, and it stands idle meanwhile.
The nodes' cores were 23 to 25% computing, 42 to 47% sending, under 1% on disk and 13 to 19% idle. Applying entries is a third of a node's own time.
We suspected the spread, and that was a wrong guess. One later pair of runs switched these features from storm to storm, so that all met the same machines. The mean p99 was 10.5 s with everything, 10.2 s without the reports' spread, and 10.6 s without reminders.
So neither matters there. Fewer packets and less work should: [copies](copies.md) now stay out of the log, and a batch goes [once](previews.md) to the seat that vouches. Those have not run on separate machines.

## With storms that pace the next

Storms now lengthen the next one's timers, and batches pass between nodes once. One machine cannot say whether that helps where the processor is the link, so the same 28 machines get one question: is `busy`'s p99 shorter than at 631aee1e, and do homes send fewer packets? The two builds take turns.

Each row is one run of `busy`, in this order, and kept every promise. The last column is what other tenants took from each of the seven nodes' machines in the run's last 200 s.

| build | p99 wait of the seven storms, s | their mean | to "saved" | most packets that a home sent | taken, % |
|---|---|---|---|---|---|
| e8096966, which has the pacing alone | 12.6, 12.0, 12.9, 12.5, 13.9, 12.1, 16.8 | 13.3 | 10.4 to 14.7 | 3.0 | 8, 3, 2, 3, 7, 1, 24 |
| 631aee1e | 10.8, 8.3, 9.9, 13.2, 13.9, 12.5, 13.4 | 11.7 | 7.4 to 12.6 | 3.2 | 1, 2, 2, 6, 2, 3, 13 |
| b566518b | 12.2, 12.7, 10.6, 13.0, 12.2, 12.3, 13.0 | 12.3 | 9.5 to 12.2 | 2.9 | 4, 2, 2, 2, 3, 2, 48 |
| b566518b, with no node ever passed over | 10.0, 8.0, 10.4, 9.9, 10.3, 10.0, 11.1 | 9.9 | 7.1 to 9.3 | 2.8 | 21, 2, 2, 12, 2, 2, 1 |
| 631aee1e | 9.9, 9.7, 9.7, 8.9, 10.6, 9.8, 20.5 | 11.3 | 7.9 to 18.5 | 3.5 | 2, 2, 5, 2, 4, 4, 29 |
| b566518b, with no node ever passed over | 9.1, 8.9, 9.7, 11.6, 9.8, 8.7, 9.2 | 9.6 | 7.7 to 10.8 | 2.8 | 11, 3, 2, 10, 2, 1, 7 |

Seven homes in the first run, and 19 in the fifth, had not finished the last storm when the run ended. The last two runs also took three profiles of 5 s. The variant has `laggard.PassedOver` return nothing. No build had the three runs that a comparison needs.

**As it ships, the new build is no quicker than the old, though homes send fewer packets.** The likely cause is that it passes over nodes which could still do most of their work.

- In the first run the sixth node was called slow for its processor, and then held for its network, though tenants took only 1% of it. It carried over 60,000 packets a second for 4 s in all, where five others did for 55 to 72 s. The seventh was passed over too. So five nodes did the work of seven.
- In the third run the sixth was called slow or late eight times, and the seventh, which was truly slow, was left out of nearly every storm.
- With none passed over, a machine that had lost 21% still reached 83,000 packets a second, against 122,000 to 146,000 for the others. Those two runs had the best means, but neither had a machine as bad as the third run's.

To pass a node over is all or nothing, and the target compares a slow node only with a dead one. So a node with three quarters of its speed costs as much as a dead one, and no test objects.
The next step is to pass over only a node that is worse than none, or to give each a part by what it can carry. It needs a test that holds a mildly slow node to the cost of a sound one.

We first guessed that the new code cost more for each packet, since its nodes spent 29% of their cores in it against 23%. The second run of 631aee1e spent 24 to 27%, and the variant 24 to 29%, so these runs do not show that.

## Which verdicts are wrong

No model has a tunnel that shares the node's processor, so only the same 28 machines can say what a sound node's readings are in a storm. The questions: what does each node read, ten times a second, of sound and of slow peers? And does a rule that is fitted to those readings end the loss?
After that, at one commit: `busy` against 631aee1e, with a site lost, on 14 and 28 nodes, and `large` and `thousand`, none of which fits on one machine.

The wrong verdicts were on processors, and were mostly reached in calm: [the slow nodes' page](slow-nodes.md#worse-than-none) has the readings and the new rule. [The benchmarks' runs](benchmark-runs.md#every-row-at-one-commit) have the rest.
