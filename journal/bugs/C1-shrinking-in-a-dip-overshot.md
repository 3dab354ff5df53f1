# A contract that shrank in a dip was overshot

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** By 2 to 3% with a loan out, by 19% if it shrank early and a cut followed, and by 26% if the lender's shard had no majority.
- **Cause.** Four things. The plan that a responding home is given for after its release was sized to the limit, which includes a recalled loan. It left no room for homes that had not been heard since the crossing. At the release a borrower raised plans into the recalled loan. And a lender with no majority recalled nothing.
- **Fix.** Those plans are sized to the target, and in a dip homes not yet heard count as responding (`planner.BesideResponse`). No plan is raised into a recalled loan (`Budget.kept`). A shard is over as soon as it passes its target. If a lender cannot be heard and its share has shrunk below its loans, each borrower works out the recall for itself ([C80](C80-each-borrower-left-it-to-the-other.md) has since changed how).
- **Tests.** `virtual.TestPlansFitAContractThatShrinksBelowALoanInADip`, `TestARecalledLoanIsNotSpentAtTheRelease`, `TestPlansFitAContractThatShrinksEarlyInADip`, `TestALendersShareShrinksInADip` and `TestALendersShareShrinksWhileItCannotBeHeard` fail on the old code.
- **Run again.** The review's three cases pass. Hand-over schedules 9700050 and 4100007 are kept, and pass under orders 1 to 3. The promise check's `amend` trial kept promise 5 at c116a11, and showed [C20](C20-cut-off-region-delays-a-change.md).
- **Cost.** More responding homes get an empty plan, and have a share again only once they are heard after the release. A borrower fills no gap until its ceiling is within what it keeps.
- **What failed.** The first fix still raised plans into a recalled loan, and 4100007 was 0.7% over under order 2. It also took rested homes for unheard ones after the release, so a share that shrank while loads came back fell to 70% of its new size. A tester of the fix found that, and `TestAShareThatShrinksWhileLoadsComeBackStaysWhole` failed with it.
- **Attacked.** The review's three cases pass at 10da2df. On real processes a lender and a borrower both shrank as a dip began, the other borrower's leader was killed, and half of the first was then cut off. Every promise was kept.
