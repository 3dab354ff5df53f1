# B1042: a region is paid for a declared product that it never armed

Open.

- **Found by** a tester of the operator's tools, on five real nodes, in two runs of two.
- **Symptom.** The north was armed for `droop`, as after a slip or a theft, and `static` was then declared for it. Beside a region of `droop`, it had 692 Wh payable of 813. If that region was declared `static` too, the north had none, as [the API's reference](../../docs/api.md#availability) says.
  In one more run, a region that had armed only `nordic-ffr` was paid 697 Wh of 805 as `nordic-fcr-d-up`.
- **Cause.** `Books.StaticTimes` is one list for all shards, and skips any sale in which regions' products differ. An `armedSpan` keeps only whether its product was static, so no other two products are compared.
- **Not tried.** A shard that misses a change of the standing contract, as in [C140](C140-availability-by-the-shards-product.md), in a fleet of two products.
