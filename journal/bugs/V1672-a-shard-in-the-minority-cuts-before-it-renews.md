# V1672: a shard in the minority cut plans before it renewed others

Fixed.

- **Found by** `TestSiteSchedules/5100020` and `5100007`, under order 1, at c7b063a7.
- **Symptom.** The south was 4.7 kW shorter than the checker finds forced, from 110.60 to 111.39 s. In the second schedule it was 3.9 kW, from 111.62 to 111.69 s.
- **Cause.** Four nodes of nine were cut off, with the south's leader and majority. Such a shard [gives up the parts of the takers that it cannot reach](../share-leases.md#what-it-misses-and-costs).
  For 5 s after its lease lapsed it granted nothing, so as to cut no plan for budget that might turn out to be free. Half of its plans ended in that time. Their homes asked every second, but the ledger counts an ended plan as a silent home's, which may be responding and can take no other.
  So when the shard began to grant again, it cut the plans that were left to make room for those, and renewed each of the others only as its home next asked.
- **Fix.** Only a home that holds a share waits for the takers. Any other is planned at once, within what nobody can have taken. So a shard that is back from a long outage also arms that part without waiting 5 s for a taker that is away.
- **A wrong guess.** This page first said that the order of cuts and renewals was at fault. The first fix let only homes with no lease through: each then took a plan of no watts, as the ceiling was still full, and waited with that.
- **Test.** `shard.TestHomesWithNoPlanDoNotWaitForTheTakersToAnswer`. Both schedules are kept.
