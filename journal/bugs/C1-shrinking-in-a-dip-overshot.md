# A contract that shrank in a dip was overshot

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** By 2 to 3% with a loan out, by 19% if it shrank early and a cut followed, and by 26% if the lender's shard had no majority.
- **Cause.** Three things. The plan that a responding home is given for after its release was sized to the limit, which includes a recalled loan. It left no room for homes that had not been heard since the crossing. And a lender with no majority recalled nothing.
- **Fix.** Those plans are sized to the target, and homes not yet heard count as responding (`planner.BesideResponse`). A shard is over as soon as it passes its target. If a lender cannot be heard and its share has shrunk below its loans, each borrower works out the recall for itself (`shard.Overdrafts`).
- **Tests.** `virtual.TestPlansFitAContractThatShrinksBelowALoanInADip`, `TestARecalledLoanIsNotSpentAtTheRelease`, `TestPlansFitAContractThatShrinksEarlyInADip`, `TestALendersShareShrinksInADip` and `TestALendersShareShrinksWhileItCannotBeHeard` fail on the old code.
- **Run again.** The review's three cases pass. Hand-over schedules 9700050 and 4100007 are kept. The first passes under orders 1 to 3. The second is still 0.7% over under order 2.
- **Cost.** More responding homes get an empty plan, and have a share again only once they are heard after the release.
