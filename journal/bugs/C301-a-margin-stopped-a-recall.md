# A small region never recalled its loan, if some homes stayed silent

- **Status.** Fixed.
- **Found by** `TestGrowthSchedules/7100017` at 16b2cf2d. Sixty-one homes were moved out of a region while it was cut off. Over two minutes after the cut had healed, it had 51% of its share armed, with three times the share on offer.
- **Cause.** A lender keeps room for two of its largest homes, in case a silent one's sensor has failed: 14.7 kW here. It recalls more only while under 12 kW of its own budget is unplanned, and that room counted as unplanned.
  So it was lending because it was short, and short because it was lending, until the sustain time had passed. Homes that simply never came back would do the same.
- **Fix.** Once homes have had time to return, the least that may be in transit is that room and one more home (`handover.Shard.Transit`). In a large shard the usual 3% of the contract is more than that.
- **Test.** `shard.TestASmallRegionRecallsItsLoanThoughSomeHomesNeverReturn` ends at 25% without the fix. With a cover of 50% it passed anyway, since a twentieth of the budget that was left made up the difference.
- **Not chosen.** Taking the room out of the sum at all times would widen every hand-back's gap in the fleet's reserve, by up to 2% of the share.
