# K24: a home is paid at the month's mean, whichever hours it held

Fixed, for the time since the upgrade. Earlier versions kept one figure for each home and month, so theirs cannot be mended. Such a home is now marked `estimated`, in the API, in `homes.csv` and by the command.

- **Found by** a tester of suspected faults.
- **Symptom.** Eight homes held the share only in an hour that earned nothing. They were paid 304 Wh of the 713 that others earned in the next.
- **Cause.** That one figure was the only weight.
- **Fix.** A shard tallies each home for each hour of the market and each sale, and deposits the hour in its history. The API gives it the region's rate for each stretch, and it weighs each tally by the rate at its true time.
- **Tried first.** Tallies in the shard's state, joined beyond 16 MB. That passed the tests, but by arithmetic a shard of 24,000 homes would keep only about one for each seven hours.
- **Tests.** `apiserver.TestAHomeIsPaidOnlyForTheHoursInWhichItHeldPower`, `earnings.TestALargeShardKeepsEachSaleApartInAFewBytesAHome` and `apiserver.TestPayIsAPlainSumOverSalesLoansMovesExclusionsExportsAndZones`.
- **Cost.** Under 3 bytes of history for each home and sale in an hour. Listing homes needs every shard. A large shard keeps nothing finer than a sale, so if a clock is corrected later, or the market moves to a zone with other minutes, a tally is paid at the mean of the two hours that it then meets.
- **Attacked.** On real processes, no home's tally fell through the end of an hour, an upgrade, a refill of each disk in turn, exports, a restore from two increments, or an accepted loss. A shard of 36,000 homes was listed in 0.5 s, and alike after a restore.
- **What is called estimated.** An earlier version's tally, if the rate varied at all within it. Any other, if the rate strayed by over 5% on average: looks 20 s apart alone move that by about 1%.
  `earnings.TestAHomesPayIsSaidToBeEstimatedIfItsTallySpansSeveralRates` and `cli.TestPayAndAvailabilitySayWhatIsEstimatedOrUnknown` show it.
