# Six million homes, on 15 nodes

## The question

**Does `large` re-arm six million homes on 15 nodes of 8 cores in 5 s, or 1.3 times the ideal on the same machines? And in 15 s with a site lost at the peak?**

One machine of 32 cores cannot say: the nodes alone take 120. A quarter of the homes, rehearsed on such a machine while it had other work, did not even arm.

`large-site-loss` is `large` and then a second dip, so one arming answers both. It needs the 15 nodes, an observer, and 96 hosts of 4 cores.
We had [planned on 64](before-the-large-runs.md). But hosts with 62,500 homes already ran up to 0.47 s late in [`busy`](busy-on-machines.md), and at 0.8 s they break `act` by themselves.

## The first answer

At 24a32279 every promise was kept, but the p99 wait was 39.2 s, and 57.8 with a site lost. The ideal took 9.4 s. The nodes were mostly idle.

## The next question

The homes' packets seem to fill each node's link, and starve the calls between nodes. Virtual time has no TCP, and loopback has no such link.
**Is that so, and which cures it: spreading the homes' starts, or another congestion control between nodes?**
Six nodes with 2.4 million homes have the same load on each, and a site is a third of them. One arming serves for seven dips, with other settings in each.

## Asking again

With a spread of 12 s and a resend after 3.5, six nodes took 14.9 s where they had taken 28.1. But without it they had done better than 15 nodes, whose calls go over nearly three times as many connections.
And those figures were set by hand. **Does the cure hold on 15 nodes, which work the figures out for themselves?**

It gave 30.3 and 50.1 s. **Is the rest the product's, or the price of 96 hosts?** [On 500 machines](thousand-machines.md) a tunnel's cost went by its peers. Our ideal had only 32 hosts, and the six nodes 26.
So play it with 32 hosts of 8 cores, and the ideal at full size on the same machines.
