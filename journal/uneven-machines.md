# Uneven machines

**Today** each node measures its machine in calm, and the homes are divided to suit. Reports go first, but homes [no longer hold](storm-costs.md#acknowledgements-wait-at-the-gateway) their acknowledgements.
That ends the collapse in virtual time. On real machines it gains a tenth of the wait and a quarter of the time to saved, so **the targets for growth are still missed**.

## Seeing it on one machine

On separate machines, a storm lasted as long as the slowest of them needed. `packets_per_s` and `throttle` [give a node such a link](../docs/simulator.md#faults) on one machine, and in virtual time.
These figures are from before any change to the product. `TestUnevenMachinesAgainstEvenOnes` plays `storm-uneven` with a hundredth of its homes and rates, and again on even machines of the same total rate.
The rates allow the homes' own packets, four each, to pass in 0.64 s.

| in virtual time, in seconds | the wait: p50 | p99 | saved: p99 |
|---|---|---|---|
| even | 1.34 | 1.86 | 1.40 |
| uneven | 1.30 | **2.33** | 1.75 |

The median home does not notice the slow machine, and the p99 is its doing.

We expected that gap to grow as the links got slower. Instead it closes, because a second collapse hides it. A node does not know its rate, so it tells homes to resend after 300 ms.
Once the queues are longer than that, copies fill every link, and as each copy goes to another gateway, they fill all alike. With a fiftieth of the homes:

| the rates, against the scenario's | the least that they allow | even: p99 | uneven: p99 |
|---|---|---|---|
| twice | 0.32 | 1.18 | 1.32 |
| four thirds | 0.48 | 1.32 | 1.77 |
| the same | 0.64 | 1.89 | 2.30 |
| two thirds | 0.96 | 4.26 | 4.04 |
| a third | 1.92 | 16.5 | 16.1 |

## Clusters drawn at random

`TestUnevenSchedules` draws 5 to 9 machines that differ up to threefold, with 400 homes and a shard for each. The sum of their rates allows a storm to take from half a second to two.
The fastest may be throttled minutes before the dip, or killed at the peak. *Before* is the product that gave each node an equal part. *After* is the first draft in which nodes
measure their rates and homes follow. Each cell is the least, the median and the most of seeds 1 to 20, in virtual time. Every run kept every promise, and recovered.

| | before | after |
|---|---|---|
| the wait's p99, in seconds | 2.7, 5.0, 19.8 | 1.6, 2.5, 4.9 |
| the same, over the least that the rates allow | 3.8, 5.1, 8.4 | 1.9, 2.3, 2.9 |
| saved, p99 in seconds | 2.1, 4.5, 19.3 | 1.1, 2.0, 4.0 |
| packets sent by each home | 5.4, 8.7, 19.5 | 2.7, 3.3, 4.3 |
| a node's measured rate, over its true one | | 0.56, 1.00, 1.15 |

The p99 includes the homes' own round trips, which take 1.1 s with no limit at all. `storm-uneven`, played as above, now takes 1.70 s, and 1.68 on even machines.

## What grows with the cluster

`PREARM_AUDIT=1 go test ./internal/sim/virtual -run TrafficAsTheClusterGrows -v` counts what passes in the 3 s after a release, with 2,000 homes and a shard for each node, and no limit on any link.
It reads the calls between nodes from inside their TLS. What passes between two nodes counts once, though each of them carries it.

| for each home | before: 5 nodes | 15 | 30 | after: 5 nodes | 15 | 30 |
|---|---|---|---|---|---|---|
| packets from homes | 2.42 | 2.42 | 2.42 | 2.43 | 2.42 | 2.42 |
| packets to homes | 2.38 | 2.38 | 2.38 | 2.39 | 2.38 | 2.38 |
| calls from gateways to leaders | 0.065 | 0.187 | **0.337** | 0.065 | 0.064 | **0.064** |
| Raft's appends | 0.121 | 0.111 | 0.112 | 0.120 | 0.111 | 0.113 |
| `replica.probe` calls | 0.060 | 0.210 | 0.435 | 0.060 | 0.210 | 0.435 |
| pings and their answers | 0.060 | 0.210 | 0.435 | 0.060 | 0.210 | 0.435 |
| `shard/news` calls | 0.012 | 0.042 | 0.087 | 0.012 | 0.042 | 0.087 |
| writes to streams between nodes | 0.50 | 1.09 | 1.91 | 0.52 | 0.87 | 1.37 |
| bytes between nodes | 393 | 492 | 584 | 396 | 439 | 508 |
| datagrams between nodes | 0 | 0 | 0 | 0.30 | 0.33 | 0.35 |

A gateway's calls no longer grow. Probes, pings and news still go between every pair of nodes, in calm as in a storm. Calls go by the clock and not by the home, so with 50,000 homes a node
each home's part of them is far smaller. The datagrams are trains, which a node keeps sending here because a link with no limit gives it nothing to measure.

A link counts a stream by its bytes, so it is kinder than a real one to these many short writes.

## The design

| question | chosen | lost, and why |
|---|---|---|
| How does a node learn its speed? | It sends a train of datagrams that six peers echo, and adds a cost for its spare cores | How busy the machine is in calm. That needs a fitted power, and gives no rate from which to set a timer |
| Which gateways has a home? | Its shard's five, on a ring of the nodes. It prefers one, and visits another once in each `silence` | Five drawn for each home: every gateway then calls every shard, and five nodes cannot be weighted at all. The shard's own seats: see below |
| How is it told? | A gateway that should not be preferred says so in its reply | Asking in one renewal of sixteen took five minutes |
| Who paces acknowledgements? | The home, from the resend delay that the reply names | A slot named by the gateway could follow the storm's real speed. It is not built |

Skipping the acknowledgement of an unchanged curve would read about 3.2 s. But that is only the time to saved under another name, and nothing would prove that a grant arrived. We did not take it.

## On separate machines

`growth` on 15 nodes; p99 in seconds, and every run that finished. Machines differ from set to set, so compare within a set.

| set | build | the wait | saved |
|---|---|---|---|
| 1 | df663d5 | 7.29 | 6.63 |
| 2 | df663d5 | 7.43 | 6.81 |
| 2 | parts, and held acknowledgements | 7.20 | 6.08 |
| 2 | and a gateway is late only after half the resend delay | 6.49 | 5.59 |
| 3 | df663d5 | 6.19, 6.15, 6.05 | 5.50, 5.39, 5.39 |
| 3 | and no report is deferred for a backlog of acknowledgements | 5.93, 6.19 | 5.35, 5.19 |
| 3 | and the resend delay is 70% of the storm, not 50% | 5.30 | 3.50 |
| 3 | and gateways on a ring, not the seats (b633552) | 5.49, 5.82, 5.69 | 3.97, 3.73, 3.87 |

The shares of the storm that set the timers were fitted to these machines.

**A wrong guess: that reports were starving behind acknowledgements.** The time to saved would not move, and we changed the order of deferring twice. Then we read the homes' histories.
A fifth of them resent their reports after 2 s, while the slower nodes were still answering. Their copies filled the queues, and the 2% who had really lost a packet needed a second resend.
With a longer delay 6% resent, and the time to saved fell by a third.

**A wrong guess: that a shard's seats would make good gateways.** On 15 nodes the seats form three groups of five that share no shard, so no load can pass between the groups.
A unit test found it: some nodes were done after 0.65 of the storm. The ring fits within 3%. Yet its three runs were no faster than the one run before it, so on these machines better parts gained nothing that we could see.

**What failed.** A stolen node could name a long resend delay, and so keep a home quiet for 13 s. The hold is now bounded by the envelope.

## What remains

- **The machines are full.** Each was three quarters busy for five seconds, and the node had under half of that. The tunnel had the rest.
- **Calm predicts a storm only roughly.** A machine carried from 0.48 to 0.77 of its measured rate, perhaps because its neighbours are busy only in the storm. Only feedback within the storm could correct that.
- **The first node measured itself far too slow in three runs of four,** and got a third to a half of the equal part. It led the fleet group. The cause is not known.
- **Parts do not yet hold still on real machines.** Homes were moved two to six times in the two minutes of enrolling and arming.
- With fewer shards than nodes, the sets of gateways may allow no part within a third to three times the equal one.
- Probes, pings and news still go between every pair of nodes. A tunnel's drops are still sent again by a rule of their own.
- On one core a node the storm is [slower than it was](earlier-benchmarks.md#b633552-on-one-machine).
