# K61: a share's lease fails when most of its witnesses do

Open, for a stopped shard whose witnesses restart.

- **Found by** the author of [the leases](../share-leases.md), by reading.
- **Symptoms.**
  1. A shard that reached under half of the nodes gave up its share, though it could reach every taker. That is [N425](N425-a-large-zone-disarms-the-fleet.md), and is fixed.
  2. If it could not reach some taker either, all its plans ended with the lease, and were granted again 5 s later. That is fixed, but for loads under droop.
  3. If most nodes restart after a shard has stopped, nobody takes over its share.
- **Causes.** The lease cut every plan, and not just enough of them for the takers that had yet to answer. A witness keeps nothing on disk, so that an old disk cannot make it lie, and so forgets the stopped shard's lease.
- **Fix of the second.** Once a lease is recalled, plans get their whole leases as far as they fit beside what those takers could take (`Holder.Outlast`). The shard then neither lends that sum nor gives it up.
  In `virtual.TestPlansOutlastALeaseAsFarAsNobodyCanTakeIt` a region of 100 kW fell to nothing, and now keeps the 90 kW that nobody can take, less one home. `standby.TestPlansOutlastALeaseAsFarAsItIsWaived` has the sums.
- **Cost.** One more figure in a snapshot, while a lease is recalled. Under droop only batteries' plans outlast it, since any few steps could be too steep.
- **What failed.** Shrinking the whole shard by that part, in the lease's last 20 s. In `TestSiteSchedules/2` a dip came just then. Its responses kept the ceiling from shrinking, so the reserve was halved early and the gap came all the same.
- **Not attempted.** For the third, a restarted witness could vouch for its silence, but not that the lease which others remember was the last: it may have renewed a smaller one. It would need a disk, and a quorum that outlasts two old ones.
- **Test.** `standby.TestAShareIsTakenThoughMostWitnessesRestart` is marked.
