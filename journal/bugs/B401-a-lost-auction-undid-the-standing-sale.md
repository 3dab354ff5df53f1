# B401, C410: a lost auction undid the standing sale of another product

Fixed.

- **Found by** a tester of an aggregator's month, and by a tester of the reserve, on real processes.
- **Symptom.** A region's standing contract sold 0.3 MW of FCR-D. A row of 0 MW of FFR took it to 0 MW sold and armed for that hour.
- **Cause.** `Block.take` looked for a sale of another product only among the block's own shares.
- **Fix.** A row of 0 books nothing where the region has another product, and `contract book` says so if a sale stays. The design is under [B400](B400-a-row-pinned-other-regions-products.md).
- **What lost.** To book the 0 unless the standing share was above 0. The same loss then came in the other order, when that share was raised after the row.
- **Test.** `cli.TestABookingChangesOnlyWhatItNames`, `cli.TestRandomBookingsSellWhatAPlainModelDoes`.
- **Cost.** Such a row was not remembered, until B613's fix.

**Attacked** with the two changes in the other order, which still lost the hour: [B613](B613-a-lost-hour-follows-a-new-standing-product.md).
