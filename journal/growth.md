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

**From a pilot to a million.** `scenarios/pilot-to-million.yaml` was played once at full size, on one machine of 32 cores (AMD EPYC), which nine nodes shared with the homes.
Every promise was kept. No lease lapsed, and none of 1,556,000 records was missing or unplaced. No region fell under 99.5% of its share, outside the times that are left out.

| homes at the dip | nodes | leader killed | p99 wait | longest |
|---|---|---|---|---|
| 1,000 | 5 | | 1.1 s | 1.4 s |
| 100,000 | 7 | yes | 1.5 s | 2.6 s |
| 455,000 | 9 | | 5.3 s | 9.0 s |
| 1,000,000 | 9 | yes | 10.9 s | 19.6 s |

The nodes took under a third of the processor time, and the homes' hosts were up to 1.5 s behind, so the last two waits say little about the nodes. Four seats took over 1.5 s for an entry, halted, and went on when it had finished.
Each larger contract was filled in 12 s. The first is a hundred times the pilot's, so the fleet's reserve, which leaves no time out, reads 1% at that moment. The moves took 76 s and 28 s. The first met a dip.

It was played again at f4670d64, with seed 41874, on such a machine. That took 11 minutes. Every promise was kept, no lease lapsed, no record was missing or unplaced, and no region fell under 99.3%.
The four p99 waits were 1.1, 1.8, 5.2 and 7.9 s, and the longest 17.6. The hosts were up to 1.7 s behind, with 4.1 s of queue. A node's memory peaked at 1.6 GB. One seat halted on a slow entry, and went on.

An earlier run at a fiftieth of the size broke five promises after 300 s, on a machine whose wall clock stepped by 53 s. It did not recur, at that size or in full, with a steady clock. The hosts that start at 300 s are told
time zero by the wall clock, so after a step their dips would be 53 s from the others'. That fits, but was not shown.

**Planted bugs.** `TestPlantedBugs` has one in a split, one in a new region and two in a move, and the scripted run `growing` catches all four. We also tried each against the first four drawn schedules (`TestGrowthSchedules`), which pass without them.
The split's was caught by two of those, the new region's by four, and the move's by four and by one.

**The price.** Shards never merge, so a region that loses most of its homes keeps its groups. Homes of one age share a shard, so the loss of one strikes a cohort and not a sample.

**A stated size keeps its meaning.** The release's client checks each credential's id against the name and the shards in its profile. With the real program, it failed under a new profile, which had dropped that list,
and as soon as a region passed 50,000 devices, where the release had let tokens go on to 100,000. Each time the devices were enrolled, and their credentials refused. Plain HTTP was never affected.

| option | |
|---|---|
| Give ids by the first shards for ever, and route by a map | Keeps everything, but needs a route for each later home, which splitting by new homes was chosen to avoid. |
| A header by which a client accepts any shard | Could refuse before enrolling. But plain HTTP, which works in any region, would be refused without it. |
| Split at 50,000, and fill the first shards to 100,000 before the new one | The break comes later, but still by itself. |
| **A region of stated size first splits when the authority passes the tokens' limit** | Chosen. The release demanded a size, and refused tokens at that same limit. |

The limit is checked for a request's whole region, since shard by shard a token could have passed it by most of a request. The price is that such a region's first shards hold up to 100,000, as they did in the release.
The release's client still enrols and then refuses in a region that the authority has added or split. A node cannot tell its request from any other.
