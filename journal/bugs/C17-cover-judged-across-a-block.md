# A region was said to cover more than its cover allows

- **Status.** **Open,** and traced: the answer is true, and the checker is wrong.
- **Found by.** The review of 4872d94.
- **Symptom.** In hand-over schedule 4200130, under one order of six, the south is "published as covering 10414 W for others, where its cover allows 10000 W".
- **Cause.** The call went to a node that was down. It began at 54.7 s and was answered at 72.2 s. A block from 59 s to 71 s raised the south's cover to 12,500 W, and the loan was on its way back. `checkCovers` allows for the contracts at a call's start and the one due at its end, and so misses a block that passes during it. Quick calls at that moment showed the same loan, and passed.
- **Tests.** `check.TestAnAnswerMayShowTheLoanOfABlockThatPassedDuringItsCall` is expected to fail.
- **What is left.** Allow for every contract that applies during the call. That loosens the checker, so someone who did not write it must check it first. The schedule can be kept then.
