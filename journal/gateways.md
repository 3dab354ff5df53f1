# Gateways, or straight to the leader

**Today** any node takes any device's packet, and passes it to the shard's leader in a batch. Devices know nothing of leaders. The figures below are from before
[the resend rules](resends.md) changed.

**Problem.** Any node takes any device's packet, and passes it on. That is a hop which a device could save by going to
its shard's leader, as Raft's clients usually do.

We built that at its cheapest (`experiments/variants/direct.patch`): a node that does not lead answers with the leader's
address, unsealed, and the device remembers it. 240,000 devices, five nodes of 4 cores, three seeds; waits in ms.

| | gateways | direct |
|---|---|---|
| storm, p99 | 778, 718, 769 | 739, 745, 871 |
| CPU a device, µs | 70, 64, 64 | 60, 58, 65 |
| busiest node over the median | 1.02, 1.01, 1.02 | 1.24, 1.22, 1.24 |
| 60% in one region, p99 | 658, 628, 655 | 811, 784, 722 |
| its slowest region over its fastest | 1.02, 1.03, 1.02 | 1.39, 1.31, 1.34 |
| leader killed at the peak, p99 | 752, 713, 900 | 960, 1,071, 852 |

The gateways' last three rows are from another set of runs, in which their plain storm took 792, 665 and 820.

**Chosen: gateways**, by less than we expected. The hop is paid once a batch, and costs about a tenth of the CPU and no time
that we could see. Direct, a region waits as long as its leader's node is busy, and that depends on where elections fell.

**Our guess was wrong** about the large region. We expected it to swamp one node, but it is three shards with their own
leaders, and the busiest node was only 1.03 to 1.08 times the median. Shards even out the load; gateways even out the wait.

A real direct design would also need sealed redirects, or anyone could steer the fleet, and every node open to the internet.
