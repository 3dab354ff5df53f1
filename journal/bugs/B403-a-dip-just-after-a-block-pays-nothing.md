# B403: a dip just after a smaller block begins pays nothing

Fixed.

- **Found by** a tester of the books.
- **Symptom.** A block lowered 1.0 MW to 0.8, and a dip crossed 4 s later. The sound fleet still held some old plans, and got an error of 7 to 9%, so a pay factor of 0 for the hour. A dip 2 s before the block got 1.
- **Cause.** A revision knew of no sale from before the crossing.
- **Fix.** It keeps each former sale whose plans lasted into the event, or into an earlier one whose load may still be off. The band holds both contracts until that lease ends, for a larger share and another product too. Each contract now has its own product's tolerances, speed and endurance, where all had those of the crossing's.
- **Tests.** `fleet.TestADipJustAfterASmallerBlockBeginsIsPaid`. In `settlement.TestPlansOfAFormerSaleCountUntilTheirLeaseEnds` and `TestAProductThatBeginsInAnEventHasItsOwnTerms`, a fleet that is outside both contracts, or keeps the old one after its lease, gets nothing. The tester's script and its control both give 1.
- **Cost.** Revisions are larger after a change. A declared sale gave no such lease until [B1045](B1045-a-declared-block-loses-its-first-lease.md).
- **Attacked.** On real nodes, a block raised 0.1 MW to 1 MW on a fleet that could give 0.44 MW, with a lease of 60 s. A dip 45 s into it got a pay factor of 1, where it got 0 before this fix. One 70 s into it got 0. That is the documented lease of grace, but a buyer who grants none will score lower.
- **That grace is no bug.** The API has always promised that the band holds both contracts for one lease, and a sound fleet needs it: plans may not rise before the block begins (promise 5), and each home hears at its next check-in.
  Nor is a short fleet paid for the raise. Only what was held is payable: in `pay.TestAnHourIsPaidForWhatWasSoldHeldAndScored`, a region that holds 400 W of 1,000 is paid for 400 at a factor of 1. A fleet that is under both contracts, or still short after the lease, gets nothing.
