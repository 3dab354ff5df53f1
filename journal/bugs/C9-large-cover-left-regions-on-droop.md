# A large cover left unchanged regions with nothing at the trigger

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** In a change from droop to static with a cover of 400%, two regions that had not changed could deliver none of their share.
- **Cause.** Each share was cut for the most that its shard could borrow. With a large cover that was more than the share, and the fleet stayed on droop.
- **Fix.** Shares are cut only by the excess, and each borrower cuts its own loans by the same fraction (`Assignment.LoanCut`). So covers play no part, and no contract need be refused.
- **Tests.** `virtual.TestALargeCoverLeavesOtherRegionsShortOnlyByTheExcess` and `TestAStaticBlockBeginsInADroopDipWithLargeCovers` fail on the old code.
- **Run again.** The first is the review's case, which passes.
- **Cost.** The log entry, the snapshot and the fleet config changed.
- **Attacked.** The review's case passes at 10da2df, and so does its scenario on real processes. The two unchanged regions kept 69% of their shares, which the checker finds to be within the excess.
