# A region splits by giving new homes to a new shard

**Today** nobody states a fleet's size. When a region's newest shard is full, the fleet group makes an empty one, which takes the region's new homes. The share then shifts between its shards in steps of 2%.
A new region is the same thing, with no older shard. The code is in `fleet/growth.go` and `fleet/parts.go`.

**Problem.** Regions and shards were fixed when the cluster was made. A device's id holds its shard and can never change, so a hash over more shards would send homes to the wrong one.

| option | |
|---|---|
| Many small shards from the start | A pilot would run the Raft groups of ten million homes, and the size would still be stated. |
| Copy a shard, and let each copy drop half | Two logs would hold the same leases, reports and budget for a time. Every reader of the archive would need to know which half counts. |
| [Move](moves.md) half of the homes | Each is stood down on the way, and is a special case in settlement for good. |
| **New homes go to a new shard** | Chosen. No lease, report or ledger account is touched, and routing needs no map. |

Only the last was built. It is enough because a shard's load is its number of homes, which only enrolment raises.

**A shard begins as a spare.** It is a Raft group in no region, and joins one when its seats have caught up. So a node that dies during a split cannot leave a region with a shard that never had a leader,
which would hold up its contract and its statements. Meanwhile the old shard goes on enrolling.

**The share follows what homes offer.** Equal parts would leave a young shard unable to fill its own. A part is given to one shard only after another has come down by it, which keeps promise 5. Nobody holds it in between,
so the step is small enough for the reserve to stay over 97%. [Loans](loans.md) are for faults, and would have had to last for ever.

**Ids after a restore.** A backup can lack later shards whose numbers are in homes' credentials. Enrolling with the held credentials reserves those numbers for their regions again.

**Tokens can about double a region each day.** The stated size used to bound what a stolen token could enrol. The authority has no such limit.

**The price.** Shards never merge, so a region that loses most of its homes keeps its groups. Homes of one age share a shard, so the loss of one strikes a cohort and not a sample.
