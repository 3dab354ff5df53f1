# One static response under droop held a whole loan, and stalled the change

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** A region had 55 of its 140 kW, with the rest on loan, when most of the borrower's loads were back. One home kept a larger droop block from being filled. The fleet stayed on droop when static was due, and a dip got 32%.
- **Cause.** No droop line covers a step at the trigger, so a shard with any static response "needed" an infinite budget.
- **Fix.** Such a shard keeps only what promise 5 asks: a line over its ceiling from the level at which the new contract passes the old, a line wherever the ceiling is above the peak of those responses, and a line over its plans (`shard/change.go`). Other shares grow by what that leaves. A shard also says whether it would fit the static product, so the fleet can turn back at once. Batteries are raised beside a static response of up to one rating.
- **Tests.** `virtual.TestALoanComesBackAsStaticResponsesEnd`, `TestALoanComesBackAsStaticResponsesEndUnderDroop`, `TestOneHomeDoesNotHoldUpALargerDroopBlock`, `TestTheFleetIsStaticAgainSoonAfterADroopBlock`, `TestAShareGrowsUnderDroopBesideStaticResponses` and `TestTheProductTurnsToDroopWhileLoadsComeBack` fail on the old code. `TestADroopShareDoesNotReplaceALoanThatStaticResponsesHold` and `TestADroopShareDoesNotGrowOnLoadsThatWereAlreadyBack` are guards.
- **Run again.** The review's three cases pass, and on real processes its script's second dip gets 104.9%. Harsh schedule 9700021 and slow 4100067, 4100076 and 9800058 are kept, and pass under orders 1 to 3. The promise check's `blocks` trial passed at c116a11.
- **Cost.** If loads are still off a lease after it turns to droop, a region planned for less than its share until they were back. That broke promise 15, and was mended as [C21](C21-droop-beside-static-loads.md). Growth still waits while a shard with static responses needs a loan. The log entry, the snapshot and the fleet config changed.
- **What failed.** With the first fix, 4100076 still stalled under order 2. One home's response stood on a step of the old droop line, and kept its shard 79 W over the new one, so no region grew. A shard whose plans fit, and whose responses take it under one rating over, now lets the others grow by all but that excess. `shard.TestOneStuckResponseDoesNotHoldUpASmallerDroopShare` fails without that.
- **Attacked.** The review's three cases pass at 10da2df. Its scenario was played again on real processes: every promise was kept, and the second dip got 104.9%. The changes of product under [C5](C5-deaf-home-froze-a-change.md) met no stall.
