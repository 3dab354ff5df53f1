# A loan grew as a cut healed, and a dip then held it

- **Status.** Mended in part: the loan no longer grows. **Open** for what is already lent when the dip begins.
- **Found by.** The review of 4872d94.
- **Symptom.** A cut healed just before a dip. The region's loan went on growing, and it was short until the borrowers' loads were back, up to 45 s after the release. In slow schedule 9700035 the loan went from 41 to 70 kW in the second after the healing.
- **Cause.** A shard lent each share as its lease ended for as long as any gap was left, however fast its homes were coming back. And it recalled only as fast as they filled, even budget that the borrower had yet to plan for.
- **Fix.** A gap that has narrowed by over 5% of the share, and two ratings, must last 3 s anew before more is lent (`handover.Shard.Closing`). A borrower says how much of its loans is in no plan yet, and that is recalled at once.
- **Tests.** `shard.TestARegionWhoseHomesAreComingBackLendsNoMore` and `TestALoanThatIsNotYetFilledIsRecalledAtOnce` fail without the fix. `virtual.TestARegionIsWholeSoonAfterADipThatBeganAsItsCutHealed` is expected to fail.
- **Cost.** If only a part of a cut heals, the hand-over of the rest pauses for 3 s. The log entry and the snapshot changed.
- **What failed.** Slow schedule 9700035 still fails `contained`, under four of orders 1 to 6, so it is not among the kept schedules. In the order that we traced, 41 kW were lent before any home could be heard again. The promise check's `heal` trial still fails `contained` too, on real processes, with seed 730051. There the loan did not grow after the healing. The checker is unchanged.
- **What is left.** A response that began under a loan holds it until its load is back. No server can end a response, promise 5 counts it, and load may return at only 2.5% of the contract a second: see [a dip as the cut heals](../loans.md#a-dip-as-the-cut-heals). In that trial 1.45 MW of a contract of 3.4 MW were in the borrowers' responses, which takes 17 s to restore at that rate. The region's grace ended 10 s after the release, and it was whole after 21 s. Lending less would leave the whole fleet short for as long as each cut lasts. A smaller `cover_percent` makes that trade.
- **Attacked.** By reading only. The argument holds that some shortfall is unavoidable: the lender cannot plan for watts that are still in others' responses, and those may come back only so fast. It does not show that this shortfall is the least. The page's own bound is 17 s, and it took 21 s. Giving the earliest slots of restoring to plans that stand on a loan was not tried.
