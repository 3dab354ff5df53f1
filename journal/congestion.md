# When the links carry less than the nodes expect

**Today** a gateway times its link while it is full, and paces homes by that. Homes scatter their first resend, back off sooner, and keep a request through a long storm. A node tells its peers when its link is full.

**Problem.** [On 500 machines](thousand-machines.md) each storm took 13 to 14 s, where 3.5 would do. [`large`](six-million.md#a-lost-site) took 43 s with a site lost. That run and [`busy`](busy-on-machines.md) had 32 to 45 elections that nobody needed.

## The question for separate machines

The model has no TCP, no tunnel and no processor. **On one set of machines, is `busy` as quick as at 2b98474d, and how near is it to its ideal? With a site lost, is it within 10 s, and are the needless elections gone?**
That takes seven nodes and 16 hosts of 4 cores, and an observer of 8.
