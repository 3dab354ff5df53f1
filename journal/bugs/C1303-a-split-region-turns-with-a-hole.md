# C1303: a split region that turns to a product for batteries loses half of its plans

Open. No fix has been tried.

- **Found by** a tester of the core, on five real nodes with 780 simulated homes and the default lease, in three runs of three.
- **Symptom.** A region's first shard had heaters and chargers, and its second batteries. A block turned it from `static` to `nordic-fcr-d-up`, at a share of 60% of the batteries' offer. The valid plans of both products fell to 51% of the share, and were under 97% for 10 s.
  With 2% of the loads off line, they were under 97% for 95 s, and at 64% for most of that. With the same mix in both shards there was no gap. The [guide](../../docs/guides/sell.md#products) says that such homes keep the old product until others can take their share.
- **Cause.** `decision.neededUntilReplaced` looks only at its own shard. Once no home there has power to spare for the new product, every load gives up at once. The other shard can borrow only its cover. `Config.NextDivision` moves the rest only when the first shard has no leftovers, and so waits for the last silent home's lease.
- **Test.** None.
