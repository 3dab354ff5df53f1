# Where a million homes' wait goes

## The questions for separate machines

One machine of 32 cores cannot play `busy`, whose seven nodes alone take 28. Nor can it show what a machine that loses its processor does to its own network.

1. In a storm of a million homes, what are the machines doing, what do the homes wait for, and how far is that from the least that this hardware could need?
2. Passing over [a slow node](slow-nodes.md) works in virtual time, where only links can be slow. Does it work when a real machine loses 70% of its processor, and does it accuse sound ones?

The smallest cluster that answers both has seven nodes and 20 hosts of 4 cores, and an observer of 8.
