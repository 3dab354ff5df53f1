# A thousand machines

**Today** `thousand` has kept every promise on 500 machines. Its storms took four times the ideal's time in the run below, and two and a half to four times in [the latest](benchmark-runs.md#every-row-at-one-commit).

## The question

**Does `thousand` keep every promise when its homes are spread over 1,000 machines?** The most so far was 206, at 8a79618, before the nodes' design changed.

994 host processes on one machine [kept them](before-the-large-runs.md). But they share a clock, an address and a kernel, and none can lose power. So this takes five nodes and an observer of 4 cores, and 994 hosts of one.

## The answer

We asked for 1,000, and were offered 500. So it ran once, at 81f9f3e4, with 494 hosts.
The node was frozen at the peak. Its power was cut within 2 s, which drops unsynced writes, and it started again 10 s after the peak.

**Every promise was kept.** All 720,000 records were settled, every home finished, and no connected home's lease lapsed. The hosts ran up to 0.11 s late. Arming took 42 s, and settling 3.
Each connected region could always deliver its share. With the largest cut off, the fleet's reserve fell to 88.6%.

| wait, s | p50 | p99 | packets from a home | p99 on 206 machines |
|---|---|---|---|---|
| a storm | 11.9 | 14.4 | 13.5 | 2.7 |
| with the loss of power | 10.9 | 13.7 | 12.4 | 3.3 |
| released 4.7 s before the cut heals | 8.5 | 12.6 | 11.2 | 7.0 |
| the ideal's first storm, resending after 2 s | 1.5 | 3.5 | 2.5 | |

## Why it was slow

A node's tunnel seems to batch packets by peer. With 494 peers there is little to batch: it moved 80,000 segments a second, for about as many packets. Under `large`'s ideal, with 32 hosts, a segment had 6 to 19.
Nodes measure their links among themselves, so they expected a storm of 2 s, and named a resend time of under a second.

The homes' resends then filled each link, at 85,000 a second. Calls between nodes waited behind them, and for 4 s a node sent under 1,000 replies a second. Reported capacity fell to nothing at times, probably because shards did not answer.
It cleared only as the homes backed off, which begins at their fifth resend.

The cost for each peer is this network's. But any link that is slower for homes than between nodes would do the same, so the collapse is ours. It has [since been mended in part](congestion.md).
We do not know whether 8a79618 would have collapsed on 500 machines too.

**What to try next.** Homes could back off from their second resend, at some cost on a lossy network. And all three storms were alike: a node learns that it is slower than its peers, but not that all are slower than they measured.
