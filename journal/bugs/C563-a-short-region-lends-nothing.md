# C563: a region that is short because of its loads' ratings lends nothing

Open. Promise 5 forces the region's gap. The fleet's could be closed, but only by making the region's larger, so we chose not to.

A region can lend only budget that its ceiling does not use, and this one's is full: each slow car counts at its rating. Say that a car draws a part *p* of its rating. To lend 1 W, the region must drop cars that gave *p* W.
So the fleet gains 1 − *p*, and the region loses *p*. With *p* = ½, a region at 87% must fall to 77% for 97% of its share to be armed anywhere. The 97% is promised for each region, and a loan does not count towards it.
A change of contract mends both, since the region then owes less, and the warning for it says so.

- **Found by** a tester of the fix of [C239](C239-relays-that-rise-together-in-a-cut.md), which caused it.
- **Symptom.** A region's batteries run down, and leave it cars that charge slowly. It arms 87% and says so, while a neighbour has cover and batteries to spare.
  By reading, a loan also stays with a borrower that has since become so, and a lost shard's standbys are chosen by raw offers.
- **Cause.** `handover.Shard.Gap` goes by raw offers, by which nothing is lacking.
- **Test.** `shard.TestARegionLendsWhatOnlyWastefulLoadsCouldFill` is expected to fail.
- **Not built.** A gap by sellable offers is the whole share in a fleet of heaters alone. Every shard would then be a lender, and none could cover a cut. A cure must lend this kind of gap only to good cover, and take it back when a cut needs that cover.
