# V1672: a shard in the minority cuts plans before it renews others

Open. The shortfall is reported, and lasts for under a second.

- **Found by** `TestSiteSchedules/5100020` and `5100007`, under order 1, at c7b063a7. Neither is kept, since both still fail.
- **Symptom.** The south was 4.7 kW shorter than the checker finds forced, from 110.60 to 111.39 s. In the second schedule it was 3.9 kW, from 111.62 to 111.69 s.
- **Cause.** Four nodes of nine were cut off, with the south's leader and majority. Such a shard [gives up the parts of the takers that it cannot reach](../share-leases.md#what-it-misses-and-costs), so in the first it kept 15 kW of its 50.
  Most plans ended with the share's lease, at 106.2 s, and three of 12.6 kW outlasted it. When it began to grant again, at 110.3 s, 14 kW of load was still off from a dip, and held that room.
  It took the three plans away as their homes checked in, and renewed those of the loads that were off as theirs did, up to a second later. In between the region had 1.9 kW. The second has the same course, with 37 kW still off.
- **Why the checker objects.** In an outage it allows for what homes lose with no new plan. These lost their shares by new plans.
- **Not tried.** The shard could renew first, or keep a plan until then, if promise 5 leaves room for that beside what the takers may have. We read this from the homes' histories, and not from the shard's ledger.
