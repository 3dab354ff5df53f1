# A node that is slow only in storms

**Today** homes are divided by what nodes measure in calm, and a node that lags in a storm is [passed over](slow-nodes.md). At 51bd5a66 each gateway also timed how fast it took in a storm's reports, and a node that lagged lost homes and gave up leading.
That [could not tell a slow node from late homes](#why-it-was-taken-out). Up to there, this page describes that commit.

**Problem.** On [separate machines](busy-on-machines.md#one-commit-against-every-target), one node lost up to half of its processor to other tenants. Its two worst storms took 7.4 and 9.4 s, against 5.3 to 6.8. From the code, three things kept its load on it.

- Homes were [divided by what was measured in calm](uneven-machines.md). A virtual machine loses time only when it asks for some, and idle time counted as spare.
- A node's rate is the upper quartile of eight trains, and no train runs in a dip or a storm.
- A node [gave up leading](leaders.md#a-starved-node) only if its ticker ran four times later than the others', for 5 s. That is a whole storm.

## Seeing it small

`closeDips` in `virtual/slownode_test.go` is `busy` with a hundredth of its homes and of its machines' rates: 9,800 homes, seven nodes, 2,000 packets a second each, and a dip every 20 s.
One machine has half its rate for the 10 s after a release. Its even storms take 5.3 s, as the real ones did. Its slow ones take 6.6 s, so it is kinder than the machines were: it has no processor to lose.

## What to measure

| option | |
|---|---|
| The kernel's count of stolen time, weighted by demand | Not built. It sees one cause only, on Linux only, and no test of ours can produce it |
| The time to answer from a tenth to half of the node's reports | Built first, and wrong. Equal nodes gave 0.5 to 1.5 ms a home, and the slow one 1.3. It blamed two sound nodes, and the storms took 6.0 to 6.8 s |
| **The time to receive them** | Chosen. Equal nodes gave 0.40 to 0.41 ms, and the slow one 0.80 |

**Wrong guess.** We took answers for the truer measure, since homes wait for them. But they come in a few large batches, and each waits for some other node's commit.

Each node gives the median of its last three storms. The fleet group's leader divides that by the node's cost in calm, and compares it with the median node's.
At 1.3 times, and half a second lost, the node is slow. It stays so down to 1.15. The factor goes in the fleet config, where it scales the node's cost, and so its homes and their resend delay.

## What it gains, and costs

The p99 wait of five storms, in seconds of virtual time. Each row is one run.

| the slow machine | before | after | homes were moved |
|---|---|---|---|
| none | 5.2, 5.4, 5.3, 5.3, 5.3 | 5.3, 5.3, 5.3, 5.3, 5.2 | never |
| the same in each storm | 6.2, 6.3, 6.6, 6.6, 6.7 | 6.2, **5.6, 5.7, 5.7, 5.6** | once |
| that, if it sheds only homes | | 6.2, 5.9, 5.8, 5.5, 5.7 | once |
| one, in the first storm only | 6.2, 5.2, 5.2, 5.3, 5.2 | 6.2, **5.6**, 5.3, 5.3, 5.2 | twice |
| another in each storm | 7.0, 6.7, 6.7, 6.7, 6.5 | 7.0, 7.0, 6.4, 6.8, 6.6 | twice |
| none, but a site is lost in the first storm and back in the third | | 8.3, 8.6, 8.5, 6.3, 5.2 | never |
| the same in each, and another's site is lost throughout | 33.9, 16.5, 11.4, 20.2 | 33.9, 16.5, 11.5, **9.9** | once |

So the homes are nearly all of the gain. The leading adds a tenth of a second, which is within the noise. A false alarm costs the next storm 8%. The first slow storm is never helped, nor the second if two sound ones came just before.
The last row is still a collapse. Nothing is moved while a twentieth of some shard's homes are responding, and there one storm runs into the next dip.

**A needless move.** At first the gain came a storm late. The leader compared a new division with the one in use, which leaves out absent nodes. So a node that was late for a moment made any division look better, and that move barred the next for 20 s.
It compares with the division as the config has it.

## On real processes

The same scenario, with each node behind such a link, gave 6.7, **5.6, 5.7 and 5.4** s in its one run. The factor was found to be 2.0, homes moved once, and every promise was kept.

**A starved processor was not reproduced.** We played a quarter of `busy` through four dips, on one core a node, with busy loops that took 60% of one node's core in each storm. This was a draft, switched off and on.

| p99, s | off | on |
|---|---|---|
| even | 3.3, 3.3, 3.6, 3.8; and 2.9, 3.0, 3.1, 3.5 | 3.2, 3.5, 3.1, 3.2 |
| one starved | 3.3, 3.5, 3.8, 3.9; and 3.1, 3.1, 3.2, 3.4 | 3.3, 3.3, 3.3, 3.5 |

The hosts had nine cores and a second of queue, so the starved node hardly mattered. The script failed to read the logs, so we do not know whether homes were moved. A second run with it on did not end in time, while other tenants took the machine.
That shows no harm, and no gain. It has not been tried on separate machines.

**False alarms.** In [the run from a pilot to a million](growth.md), nine equal nodes shared 32 cores with hosts that had up to 4 s of queue. After the third storm two nodes were called slow, by 2.06 and 1.49, and after the fourth still by 1.29 and 1.33.
That moved homes three times. Either those processes did lose the contest for the cores, or their homes' hosts were late: the timing cannot tell a slow reader from slow senders. We have no run without it to give the cost.
A guard to try: believe a timing only if the median node's is near what its measured rate allows, so that the nodes were the limit.

## Limits

- A fleet of under 1,000 homes a node is not timed. Nor is a storm that a pause interrupts, or in which under three quarters of a node's homes come to it.
- Where homes report more slowly than every node can read, all nodes take the same time, and the division stays as it is. Ten minutes with no storm undo it.
- A node that reads quickly, but applies or syncs slowly, is not found this way.

## Why it was taken out

A second reading found that the false alarms were the design's, and not its thresholds'.

**Two seconds of outage are enough.** In `closeDips` on seven equal nodes, with a p99 round trip of 3 s, six of the 14 regions were cut off for 2 s as a dip ended. Two nodes had most of their homes there.
They timed 4.3 and 3.7 ms a home, and the other five 0.41 to 0.43. Both were called three times slower, which is the most allowed, and another node's part of the homes rose from 14% to 18%. With no further storm that would have stood for ten minutes.
A dip and a fault in the homes' network may well have one cause. `TestNodesWhoseHomesAreLateKeepThem` plays this.

From the code, there were two more faults.

- **A false alarm confirms itself.** Where the homes are the limit, every node's reports take the same time. A node that has lost homes divides that time by fewer, and so still seems slow, by just its old factor.
- **It hardly sees a starved processor,** which is what it was built for. A report was timed when it left the socket, and the goroutine that empties the socket does nothing else.

| cure | result |
|---|---|
| Believe a storm only if the median node ran at its measured rate | No use. In the run above the median node took 0.43 ms, against 0.41 in a sound storm |
| Demand a queue too: a node's longest round trip to most others, in the storm | We built the measurement. The two accused nodes had 0.2 and 0.3 s, so it would have cleared them. But equal nodes in ordinary storms gave 0.27 to 0.80 s, and the node with half a link 0.91, then 0.59. A round trip has the other end's queue in it, so no threshold parts them |
| Go by the quickest stretch of the storm | Not built. It clears homes that come late in a burst, but not those that come evenly and slowly, as they did in the run to a million |
| Let the report say when it was sent | Not built. A wait in the home's network looks the same as one in the node's link |
| The kernel's count of stolen time, in storms | Not built. It alone is about the node and nothing else, so it is the one to try, on machines that can produce it |

**What we give up** is the gain in the table above: 6.6 s to 5.6, for a link that halves in every storm and only then. We have seen that only in the model. A link that stays slow is [found in calm](uneven-machines.md), and a node that is starved for 5 s still gives up leading.
On real processes with no planted fault, the only alarms that it ever raised were on equal nodes.
