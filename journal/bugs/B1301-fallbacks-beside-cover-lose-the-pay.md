# B1301: a cut-off region's fallbacks, beside the cover for it, cost a sound fleet pay

Fixed, for fallbacks of up to 5.5% of the contract: every shard of the product hears of them, and aims lower. In a small shard with few batteries it is about 6% less two of its largest loads, as measured for three sizes of load. Beyond 6% [no rule keeps both the pay and the 97%](../tolerance.md#what-no-rule-can-keep). The last half point is a trade-off: most of it is the band in which plans rest, and no narrower one was tried. For both, the warning `fallbacks_beside_plans` says so. [Some of it is still open](#still-open).

- **Found by** a tester of the core, on five real nodes with 1,000 simulated batteries, in two runs of two.
- **Symptom.** A region with a third of the contract was cut off for over a lease. The other covered it, under a `cover_percent` of 50. A dip to 49.5 Hz got 103.8% of the contract, and both regions had a pay factor of 0.81. With `fallback_percent: 0` it got 101.2%, and full pay.
  It did not show with a fifth of 500 kW cut off, where the lender's margin was nearly as large as its fallbacks.
- **Cause.** `Shard.lendUnfillable` lends the whole gap, and the borrower plans up to 103% of it. Nothing takes off the fallbacks of the homes whose leases have ended. `Series.Add` scores their power, and `Chart.upper` allows nothing for it. [K59](K59-a-dip-in-a-hand-over-lost-pay.md)'s fix counts only plans.
- **The fleet truly leaves its tolerance,** since the buyer meters the fallbacks too. So the score is right, and is left alone.
- **No fix is whole.** A lender cannot know whether its cut-off homes give their fallbacks, or nothing. Between 97% and 103% there is room for fallbacks of 6% of the contract. A half that is cut off, with a `fallback_percent` of 20, has 10%.
- **Tried.** `lendUnfillable` kept back its lapsed homes' fallbacks, up to 2% of the fleet's shares. That paid this case in full, but each of several lenders would keep back 2%, and take the fleet under 97%.
  Dividing the 2% among the lenders of one product paid it in full too. But `shard.TestRoomIsKeptForFalseResponsesInASilentRegion` then failed: the reserve was 99.0%, and only 1.41 MW of 1.5 MW were lent. Every long cut would leave the fleet at about its share, or under it.
- **Tests.** `virtual.TestADipBesideACutOffRegionsFallbacksIsPaidInFull`, `virtual.TestADipIsPaidInFullWhetherOrNotLapsedHomesHavePower`, `shard.TestSmallLoadsMakeWayForLapsedHomesFallbacks` and `reserve.TestFallbacksForWhichPlansCannotMakeRoomAreWarnedOf`.

## Still open

A sound fleet loses pay once cut-off homes' fallbacks pass 5.5% of the contract, and by default they are 10%. The default could be smaller. No test is marked for it yet.
