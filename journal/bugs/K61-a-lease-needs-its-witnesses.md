# K61: a share's lease fails when most of its witnesses do

Open, for a stopped shard whose witnesses restart.

- **Found by** the author of [the leases](../share-leases.md), by reading.
- **Symptoms.**
  1. A shard that reached under half of the nodes gave up its share, though it could reach every taker. That is [N425](N425-a-large-zone-disarms-the-fleet.md), and is fixed.
  2. If it could not reach some taker either, all its plans ended with the lease, and were granted again 5 s later. That is fixed, unless those takers could take over half of its share.
  3. If most nodes restart after a shard has stopped, nobody takes over its share.
- **Causes.** The lease cut every plan, and not just enough of them for the takers that had yet to answer. A witness keeps nothing on disk, so that an old disk cannot make it lie, and so forgets the stopped shard's lease.
- **Fix of the second.** In a lease's last 20 s, the shard's budget leaves out what those takers could take (`Holder.Claimed`). Once its ceiling fits that, plans get their whole leases again.
  In `virtual.TestPlansOutlastALeaseAsFarAsNobodyCanTakeIt` a region of 100 kW fell to nothing. It now falls to 86 kW, where 90 kW is its own.
- **Cost.** That part is given up to 20 s sooner, even if the witnesses then come back. So a part of over half is kept to the end, as before. The reported reserve still dips for some seconds, while the short plans are replaced.
- **Not attempted.** For the third, a restarted witness could vouch for its silence, but not that the lease which others remember was the last: it may have renewed a smaller one. It would need a disk, and a quorum that outlasts two old ones.
- **Test.** `standby.TestAShareIsTakenThoughMostWitnessesRestart` is marked.
