# A million homes through seven dips, on separate machines

**Today** a storm takes 5.6 to 6.6 s, and 9.5 to 12.7 with a site lost. [Another page](congestion.md#the-question-for-separate-machines) has those runs.

## The question

One machine of 32 cores cannot play `busy`: its seven nodes alone take 28, and the homes as many again. Loopback also hides what a packet costs, and the 30 ms between sites.
At 7561ec7a, on separate machines, its seven storms took 21.7, 22.1, 50.2, 49.0, 36.7, 20.6 and 20.0 s.

With no signature checked for each report, and one log and one call a beat for each node: **is the worst storm within 3 s, or 1.3 times the ideal on the same machines? If not, what limits it?**
And with a site lost at a peak, is it within 10 s, with no lease lapsed?

The smallest cluster that answers this has seven nodes and 16 hosts of 4 cores, and an observer of 8. `experiments/machine` is each machine's part.

## The answers

These are virtual machines with packets of 1,500 bytes, whose traffic goes through a tunnel that runs on their own cores. Their speeds vary between runs, and between machines by up to twice.
Each row is one run with a fresh seed. Every run of the product kept every promise, and no lease lapsed.

| commit | run | p99 wait of the seven storms, in seconds | packets that a home sent | hosts' lag |
|---|---|---|---|---|
| 7561ec7a | `busy` | 21.7, 22.1, 50.2, 49.0, 36.7, 20.6, 20.0 | | |
| 01cb53e5 | `busy` | 10.0, 9.2, 8.8, 8.9, 8.6, 8.7, 9.4 | 4.2 to 5.2 | 0.24 s |
| 01cb53e5 | the ideal, with the homes' own resend time | 7.3, 7.9, 7.3, 7.8, 8.6, 8.3, 7.2 | 13.9 | |
| d2704111 | `busy` | 7.3, 7.9, 7.2, 7.2, 7.1, 7.1, 8.2 | 2.7 | 0.40 s |
| d2704111 | the ideal, resending after 3 s | 5.5, 6.0, 5.6, 5.5, 5.9, 5.6, 5.7 | 2.5 | 0.34 s |
| d2704111 | a site lost in the third storm, and back 40 s later | 7.1, 7.2, 23.0, 12.1, 12.2, 13.0, 11.6 | 3.5 | 0.36 s |

**A wrong guess.** We first took the ideal for a floor as it stood. By that, 01cb53e5 was within 1.16 times it, and had met the target. But the ideal's homes sent 14 packets each: it was choking on its own resends.
Told to resend later, it takes 6.0 s. We had expected 3.3 s from counting packets.

**Between the two commits,** the [pacing](storm-pacing.md) was fitted to the new costs, so that homes resend half as often. That took about 1.7 s off a storm.

**What limits d2704111.** In a storm a node's four cores are about 90% busy for three seconds, and nearly half of that is in the kernel. A node sends up to 45 MB a second, and the tunnel drops up to 1,100 of its packets a second, which TCP between the nodes must send again.
In calm a machine still sends 20,000 TCP segments a second, [mostly the tunnel's](calm.md#a-million-homes). Its memory peaked at 2.3 to 2.7 GB, and the seven statements took 50 s.

## After followers put off applying

8d66f110 has [the changes that those profiles led to](storm-costs.md). It was played on another set of machines, which were slower, and whose physical hosts grew busier as the hour went on. So d2704111 was played on them too. The rows are in the order of the runs.

| commit | run | p99 wait of the seven storms, in seconds | packets that a home sent | hosts' lag | verdict |
|---|---|---|---|---|---|
| 8d66f110 | `busy` | 11.2, 7.5, 8.4, 7.3, 8.7, 7.3, 7.1 | 3.2 | 0.40 s | every promise kept |
| d2704111 | `busy` | 8.0, 8.0, 8.8, 7.9, 17.7, 8.5, 7.8 | 2.7 | 0.81 s | `act` and `energy` broken |
| 8d66f110 | the ideal | 5.4, 5.4, 5.6, 6.1, 6.0, 5.9, 5.9 | 2.6 | 0.56 s | |
| 8d66f110 | a site lost | 15.3, 9.6, 34.2, 47.6, 32.8, 21.9, 12.3 | 5.9 | 1.15 s | `act` and `owner` broken; 1 lease lapsed |
| d2704111 | a site lost | 76.9, 67.0, 44.4, 29.1, 15.5, and two unfinished | 4.5 | 1.35 s | `act`, `owner` and `energy` broken; 176 lapsed; 53 records missing |

In the first row's first storm, one node lost 30 to 45% of its processor to other tenants. Its other storms are a little faster than d2704111's, with 8% less of the nodes' CPU over the run. The worst storm is 1.8 times the ideal's, and the median one 1.3 times.

By the last two rows, some machines that played homes were losing 40 to 54% of their processor, and some nodes up to 29%. Homes that run over a second late cannot keep `act` or `owner`, and the simulator says that such a run does not count.
The `energy` examples that we read, in the second row, were a false alarm of the checker, which has since been mended.

**So the lost site is still unanswered for 8d66f110.** Its homes resend sooner, and sent 5.9 packets each. That may be the starved machines, or it may be a collapse that the change invites. It needs a run on quiet ones. The only sound figure is d2704111's 23 s, which misses the target of 10.

## The next question

[A model in virtual time](lost-site.md) showed that it was a collapse, and its cure takes 9 to 12 s there. But the model has no processor, no TCP and no tunnel.
**Does the cure hold on the machines? And where do a node's cores and its bytes go, in a calm that has no pair keys left to derive?** One run of `busy-site-loss` answers both, since it begins with two plain storms.

It held. At 59f6bcde the storms took 6.8, 6.6, **10.8, 9.4, 10.9**, 9.2 and 6.9 s. Every promise was kept, though several machines lost a tenth to a third of their processor. One survivor had half as many homes as the others, which has since been mended.
Calm took 0.48 cores a node, and over a third of that went by calls, syncs and waking threads.

**Is a lost site now within 10 s? And how much of calm would fewer calls and syncs spare?** Seven nodes that share a few cores batch by themselves, so one machine cannot say.

At 0d916422 they took 6.6, 6.4, **10.3, 8.9, 8.8**, 8.2 and 6.7 s, with every promise kept. The four survivors' tunnels were busy throughout the third storm. [Calm](calm.md#a-million-homes) has its own answer.

A killed process closes its connections, but a site that loses power just falls silent. Nodes must then tell silence from [a storm's delay](lost-site.md#slack), by round trips that only real TCP can show.
**Does a silent site cost more than a killed one, and do plain storms still pass with no election?**

With the three nodes frozen, the storms took 6.1, 7.6, **11.6, 14.2, 14.2**, 7.5 and 7.7 s. Every promise was kept. Their 47 groups had new leaders within 2 s, and no storm caused another election.
The bulk of each storm was as quick as before: the medians were 5.4 to 5.5 s. But in the third, one survivor lost a quarter of its processor to other tenants, and in the next two another lost 40 to 60%. So silence itself costs at most 1.3 s.

## One commit against every target

Memory, settling and the simulator have all changed since the first table. **Which of `busy`'s targets does one commit meet, against its ideal on the same machines?**

These are the three runs of 2b98474d, in order. Both runs of the product kept every promise, with no lease lapsed and no record missing.

| run | p99 wait of the seven storms, in seconds | medians | most packets that a home sent | hosts' lag; their queue | settling | nodes' memory |
|---|---|---|---|---|---|---|
| `busy` | 5.9, 5.3, 5.7, 7.4, 6.8, 5.6, 9.4 | 3.1 to 3.6 | 2.9 | 0.38 s; 1.1 s | 27 s | 1.7 to 1.9 GB |
| the ideal, resending after 3 s | 5.0, 5.1, 5.1, 5.2, 5.3, 5.3, 5.4 | 1.7 to 2.2 | 2.6 | 0.41 s; 1.9 s | | |
| a site lost in the third storm, and back 40 s later | 6.1, 5.6, 8.7, 7.7, 9.8, 9.0, 5.8 | 3.4 to 5.6 | 3.3 | 0.47 s; 1.7 s | 28 s | 1.6 to 2.3 GB |

**The worst storm misses:** it is 1.7 times the ideal's. The median storm is 1.1 times. One node lost 24, 4, 21, 48, 31, 28 and 45% of its processor in the seven storms, and the two slowest are those in which it lost most.
That machine was as starved under the ideal, which hardly noticed. So the product needs cores to spare, and the ideal does not. The medians show no backlog, and no storm caused an election.

**The lost site meets its target, narrowly.** The starved machine was one of those that were killed, which flatters that run.

Calm took 0.38 to 0.46 cores a node before `busy`'s first dip, and 0.42 to 0.52 after its last.

**What to try next.** A node that is slow in one storm should give up its largest shards, and some homes, before the next. Only calm moves them, and these dips leave little of it. That [was built, and taken out again](slow-in-storms.md).

## With slow nodes relieved

Since then a node that was slow in a storm sheds homes and leaders, and [a long storm is spread](six-million.md). **Which of `busy`'s targets does 51bd5a66 meet?**

These are its three runs, in order, on one more set of machines. No lease lapsed, and no record was missing.

| run | p99 wait of the seven storms, in seconds | medians | most packets that a home sent | hosts' lag; their queue | settling | nodes' memory | promises |
|---|---|---|---|---|---|---|---|
| `busy` | 7.8, 6.6, 7.5, 7.0, 7.6, 8.2, 7.9 | 3.9 to 4.9 | 3.0 | 0.24 s; 1.0 s | 34 s | 1.7 to 2.0 GB | all kept |
| a site lost | 7.9, 8.0, 13.3, 11.1, 14.4, 11.5, 8.8 | 4.2 to 7.2 | 3.8 | 1.59 s; 2.2 s | 37 s | 1.6 to 2.4 GB | `act` broken twice |
| the ideal, resending after 3 s | 8.5, 7.4, 6.1, 7.1, 7.2, 6.8, 8.1 | 2.0 to 2.3 | 2.8 | 0.76 s; 2.9 s | | | |

**The ideal is no floor here.** Two of its hosts lost about half of their processor, and its worst storm was slower than the product's. Against 2b98474d's ideal of 5.4 s, `busy` takes 1.5 times the ideal, and misses.

**The two late responses** were 11 ms late at most, in the second dip, before any node was killed. Both homes were on the one host that was then losing 83% of its processor. Their records show it standing still for half a second, twice.
We did not play that run again.

**Storms were about a third slower than 2b98474d's,** by their medians. We think that these machines were slower: settling took a quarter longer and calm a fifth more CPU, and the ideal's medians were a tenth longer.
But the two commits did not run on the same machines, so a regression is not ruled out.

**A lost site misses again.** Its three storms took 1.7, 1.4 and 1.8 times a plain one, where they had taken 1.5, 1.3 and 1.7. So the spread, which nodes should have named for the last two, shows no gain at this size. Nor does it in virtual time, where they take 9.7 s either way.
There were also 32 elections about 10 s after the loss. For 11 of them a leader had made way, believing that it had lost a link.

No node was taken for slow, and none lost over 27% of its processor. So these runs do not try the relief of a slow node. Calm took 0.41 to 0.60 cores a node.
