# Six million homes, on 15 nodes

## The question

**Does `large` re-arm six million homes on 15 nodes of 8 cores in 5 s, or 1.3 times the ideal on the same machines? And in 15 s with a site lost at the peak?**

One machine of 32 cores cannot say: the nodes alone take 120. A quarter of the homes, rehearsed on such a machine while it had other work, did not even arm.

`large-site-loss` is `large` and then a second dip, so one arming answers both. It needs the 15 nodes, an observer, and 96 hosts of 4 cores.
We had [planned on 64](before-the-large-runs.md). But hosts with 62,500 homes already ran up to 0.47 s late in [`busy`](busy-on-machines.md), and at 0.8 s they break `act` by themselves.
