# A million homes through seven dips, on separate machines

## The question

One machine of 32 cores cannot play `busy`: its seven nodes alone take 28, and the homes as many again. Loopback also hides what a packet costs, and the 30 ms between sites.
At 7561ec7a, on separate machines, its seven storms took 21.7, 22.1, 50.2, 49.0, 36.7, 20.6 and 20.0 s.

With no signature checked for each report, and one log and one call a beat for each node: **is the worst storm within 3 s, or 1.3 times the ideal on the same machines? If not, what limits it?**
And with a site lost at a peak, is it within 10 s, with no lease lapsed?

The smallest cluster that answers this has seven nodes and 16 hosts of 4 cores, and an observer of 8. `experiments/machine` is each machine's part.
