# B405: cover is not paid if the lender changes its product in that hour

Fixed.

- **Found by** a tester of the books.
- **Symptom.** The north covered for the silent coast, and was paid 1,034 Wh for that. Once the coast had sold a later quarter of the hour as another product, that pay was 0.
- **Cause.** `pay.findPayable` pooled whole hours, and only regions whose lists of products were equal. It also let power that was held in one quarter pay for another.
- **Fix.** Cover is found for each stretch in which no sale changes. See [the month's end](../months-end.md#each-sale-by-itself).
- **Tests.** `pay.TestCoverIsPaidThoughTheLenderLaterChangesItsProduct` and `TestEachHourIsAPlainSumOfItsMinutes`.
- **Cost.** As for [B411](B411-quarter-hour-zone-pays-the-wrong-hour.md).
- **Attacked.** Only read, by another tester. That found nothing.
