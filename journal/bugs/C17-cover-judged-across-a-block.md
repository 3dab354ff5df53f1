# A region was said to cover more than its cover allows

- **Status.** Mended. The answer was true, and the checker was wrong.
- **Found by.** The review of 4872d94.
- **Symptom.** In hand-over schedule 4200130, under one order of six, the south is "published as covering 10414 W for others, where its cover allows 10000 W".
- **Cause.** The call went to a node that was down. It began at 54.7 s and was answered at 72.2 s. A block from 59 s to 71 s raised the south's cover to 12,500 W, and the loan was on its way back. `checkCovers` allowed for the contracts at a call's start and the one due at its end, and so missed a block that passed during it. Quick calls at that moment showed the same loan, and passed.
- **Fix.** It allows for every contract that applies at some moment of the call.
- **Tests.** `check.TestAnAnswerMayShowTheLoanOfABlockThatPassedDuringItsCall` failed before. Its two doctored histories must still fail: a watt over the block's cover, and an answer that comes before the block.
- **Run again.** The schedule is kept, and passes under orders 1 to 6.
- **Cost.** The checker is looser for a call that spans two changes, and the same for any other.
- **Attacked.** A second reader [found the change right](checker.md#later-changes), with twelve more doctored histories.
