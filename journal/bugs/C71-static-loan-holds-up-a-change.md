# A loan that static loads held came back late, and held up a change

Fixed. [Products share only watts](../products-share-watts.md), so static responses hold up no growth. The rest of this page is from before that.

- **Background.** The first fix stopped the loan waiting for plans that could give way. The static loads themselves still held it.
- **Found by.** The promise check's `blocks` trial, played in virtual time with seeds 15 and 19. It was traced by a tester of the fix of [C21](C21-droop-beside-static-loads.md).
- **Symptom.** Static turned to a larger droop contract in a dip, while a loan was out. With seed 15 the south stayed at 61% of its new share for 4 to 16 s after it was due. With seed 19 the lender was short for about a second after its grace.
- **Cause.** There are two.
  - From the level at which the new line passes the old contract, the fleet's limit has no allowance for the peak of the static responses, so a borrower keeps what it needs there. But plans went to the foot of the line only if they were over that peak.
    Nothing made the last of a recalled loan free: 1 to 4 kW stayed out for about 15 s. The fix of C21 had taken away the cut of the budget that used to make room.
  - No share grows, and the fleet does not turn static again, while any shard with static responses needs a loan (`needsLoan` in `plansFit`). That is [C3](C3-static-responses-stalled-a-change.md)'s cost, and is in ad17c4c too.
- **Fix.** While a loan is on its way back, plans are judged by the peak as it stands at the crossing (`peakBeforeCrossing`).
- **Tests.** `planner.TestAPlanWaitsAtTheFootSoThatALoanCanGoBack` fails without the fix. `virtual.TestADroopShareGrowsWithinALeaseThoughStaticResponsesHoldALoan` was expected to fail.
- **Run again.** At a scale of 0.3, seed 19 passed 4 runs of 4, with every region at 99% or more. Without the fix it had a region at 80 to 94% in 4 runs of 5, though the checker excused most of them.
  Seed 15 **still fails in 2 runs of 4**, for 0.5 to 1.5 s. On real processes, in one run each, a borrower with a small loan had 76.5% of its new share without the fix, and 100.7% with it. The open test's scenario had 58.5%.
- **Cost.** More plans wait at the foot while such a loan goes back, which adds to [C73](C73-plans-at-the-foot-count-in-full.md).
- **What failed.** With `needsLoan` left out, the region was whole in time. But promise 5 broke in both scenarios with a large loan, by up to 7% in the region and 2.5% in the fleet, and the guard `TestADroopShareDoesNotReplaceALoanThatStaticResponsesHold` failed.
- **What is left.** In the open test the south is short for about 18 s. In one drawn run, static was due again while such a loan was out, and the fleet stayed on droop about 2 s too long.
- **Attacked,** by reading only. No harm to promise 5 was seen. The fix can only move a plan to the foot with the same watts, which at no level takes more room than the plan that it replaces.
