# B1042: a region is paid for a declared product that it never armed

Fixed.

- **Found by** a tester of the operator's tools, on five real nodes, in two runs of two.
- **Symptom.** The north was armed for `droop`, as after a slip or a theft, and `static` was then declared for it. Beside a region of `droop`, it had 692 Wh payable of 813. If that region was declared `static` too, the north had none, as [the API's reference](../../docs/statements.md#availability) says.
  In one more run, a region that had armed only `nordic-ffr` was paid 697 Wh of 805 as `nordic-fcr-d-up`.
- **Cause.** `Books.StaticTimes` is one list for all shards, and skips any sale in which regions' products differ. An `armedSpan` keeps only whether its product was static, so no other two products are compared.
- **Fix.** Each span keeps the product that it was counted for, and each shard is asked with what its own region sold. Time counts only if its product meets that: the same rules and endurance, and the same shape or a step.
  A half hour's record keeps a hash of each sale's products, so any change of them is a cause for a revision.
- **Tests.** `availability.TestArmedTimeCountsOnlyForAProductThatItMeets` tries every pair of presets, and `fleet.TestEachShardIsAskedAboutItsOwnRegionsProduct` the regions. The tester's script gives 0 Wh, and so does its run with two Nordic products.
- **Cost.** At every change of product a shard loses the time until it turns, as it did only for static. A product with other rules counts for nothing, even if it asks for more.
  Time from before the upgrade is only known to be static or not, so the rest of it still counts for any other product.
- **Attacked.** A sound fleet went through five changes of product, with one product and with two. Its mean was within 1% of that under 01cbffce. An upgrade after those changes gave no half hour a new revision.
