# B3301: a surplus fills a shortfall of another time

- **Status.** Mended
- **Found by** a tester of the books.
- **Symptom.** The north covered for the coast, and had earned 1,603 SEK. It was disarmed for a minute later in that hour. The SEK were gone, and it was paid its own EUR for that minute.
- **Cause.** `pay` added up what a region held over a whole sale within an hour, and only then compared that with what was sold.
- **Fix.** `pay/count.go` counts own sales and cover in slices, between the changes of the shards' floors, and then adds. Cover earns the prices of the sales that were short at that time.
- **Tests.** `pay.TestEachPartOfAnHourIsPaidByWhatWasHeldThen`. `TestEachHourIsAPlainSumOfItsMinutes` had the same mistake, and now counts each minute.
- **Cost.** The usual 2% of surplus no longer hides a shortfall, so `payable_wh` falls in an hour that had one, in past months too. Working out a month of 9 regions takes 0.25 s, from 0.1 s. With 100, of which one or another is short for most of the time, it takes 5 s, from 1.2 s. Those are single runs on a busy machine.
- **Limits.** A slice is at least 5 s, and a shard keeps its floor in at most 16 parts at a time. FCR-N is paid by each quarter-hour's mean.
