# C563: a region that is short because of its loads' ratings lends nothing

Open.

- **Found by** a tester of the fix of [C239](C239-relays-that-rise-together-in-a-cut.md), which caused it.
- **Symptom.** A region's batteries run down, and leave it cars that charge slowly. It arms 87% and says so, while a neighbour has cover and batteries to spare.
  By reading, a loan also stays with a borrower that has since become so, and a lost shard's standbys are chosen by raw offers.
- **Cause.** `handover.Shard.Gap` goes by raw offers, by which nothing is lacking.
- **Test.** `shard.TestARegionLendsWhatOnlyWastefulLoadsCouldFill` is expected to fail.
- **Not built.** A gap by sellable offers is the whole share in a fleet of heaters alone. Every shard would then be a lender, and none could cover a cut. A cure must lend this kind of gap only to good cover, and take it back when a cut needs that cover.
