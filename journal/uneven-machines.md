# Uneven machines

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
