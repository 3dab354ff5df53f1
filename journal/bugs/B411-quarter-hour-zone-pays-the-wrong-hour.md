# B411: in a zone 45 minutes off UTC, a quarter of each hour is paid in the hour before

Fixed.

- **Found by** a tester of the books.
- **Symptom.** In Asia/Kathmandu a region sold 2,825 Wh in an hour's first quarter, and held 2,589. None was payable.
- **Cause.** Shards counted by the half hour of UTC, and `pay.Month` gave each whole to one hour of the market.
- **Fix.** Every span keeps parts, which are never joined across a quarter of an hour. A half hour from before the upgrade has none, and is taken to have followed the region's sales.
- **Tests.** `pay.TestAnHourIsPaidWholeInAZoneThatIsThreeQuartersOff` and `apiserver.TestPayIsAPlainSumOverSalesLoansMovesExclusionsExportsAndZones`.
- **Cost.** By arithmetic, 30 to 220 bytes more for each half hour in a shard's state, for 17 months. Each entry joins two of 16 parts, as under droop.
- **Attacked.** Only read, by another tester. That found nothing.
