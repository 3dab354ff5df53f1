# B441 = K55 = K74: one product's responses kept another region from a different product

Fixed.

- **Found by** a sweep of product schedules, as `TestProductSchedules/1604303`. A tester traced it, and showed it on real nodes with no fault.
- **Symptom.** The north answered a dip under `nordic-ffr`, then sold 0 MW of `nordic-fcr-d-up`, and then static. That last change gave the south 17.5 kW of FCR-D, of which it had nothing for five leases.
- **Cause.** A shard reported one figure for all its earlier products. The fleet group charged it to each product that the region had left.
- **Fix.** The ledger [sums those curves by their form](../../internal/core/ledger/leftovers.go), and a summary lists the sums. Each product is charged its own.
  What cannot be told apart still counts in every one: loans, false responses, responses that no request has stated, and a stolen node's plans.
- **Tests.** `shard.TestAResponseIsLeftOverOnlyInItsOwnProduct`, `fleet.TestOneProductsResponsesTakeNoRoomInAnother`, and that schedule, which is kept.
- **Cost.** A summary is longer while a product changes. A check-in from a home that holds an earlier product's curve updates one more sum.
- **What failed.** The first idea was to skip a product that was sold at 0 MW, or to cap the charge at what was sold of it. By reading, the south would still get nothing if the north had sold its whole share of FCR-D, and its responses had left no room to grant any. It was not built.
- **Attacked.** Two drawn runs on nine real nodes passed three products round in five blocks, with a dip and cuts. No product passed 105% of the most that was sold since the dip.
