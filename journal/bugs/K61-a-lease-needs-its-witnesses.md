# K61: a share's lease fails when most of its witnesses do

Open.

- **Found by** the author of [the leases](../share-leases.md), by reading.
- **Symptoms.** It had three. The first is fixed.
  1. A shard that reached under half of the nodes gave up its share, though it could reach every taker: [N425](N425-a-large-zone-disarms-the-fleet.md).
  2. If it cannot reach some taker either, all its plans end with the lease, and are granted again seconds later. It must give up that taker's part, which may truly be taken. The gap in the rest is not forced.
  3. If most nodes restart after a shard has stopped, nobody takes over its share.
- **Causes.** The lease cuts every plan, and not just enough of them for the takers that have yet to answer. A witness keeps nothing on disk, so that an old disk cannot make it lie, and so forgets the stopped shard's lease.
- **Not attempted.** The second needs the ledger to sum the plans that outlast the lease, at every level. For the third, a restarted witness could vouch for its silence, but not that the lease which others remember was the last: it may have renewed a smaller one.
- **Test.** `standby.TestAShareIsTakenThoughMostWitnessesRestart` and `TestPlansOutlastALeaseAsFarAsItIsWaived` are expected to fail.
