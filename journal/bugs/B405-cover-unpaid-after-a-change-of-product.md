# B405: cover is not paid if the lender changes its product in that hour

Open. No time yet.

- **Found by** a tester of the books.
- **Symptom.** The north covered for the silent coast, and was paid 1,034 Wh for that. Once the coast had sold a later quarter of the hour as another product, that pay was 0.
- **Cause,** as read. `pay.findPayable` pools only regions whose whole lists of products in the hour are equal. Like [B414](B414-factor-of-a-product-that-was-not-sold.md), it needs pay to be worked out for each sale.
- **Test.** `pay.TestCoverIsPaidThoughTheLenderLaterChangesItsProduct` is expected to fail.
