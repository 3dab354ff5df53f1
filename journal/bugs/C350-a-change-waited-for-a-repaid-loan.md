# A change of contract waited for a loan that had been repaid

- **Status.** Fixed.
- **Found by** the audit at f2164a04, in `TestProductSchedules/8200093`. It came back in 2 of 24 free runs, and under order 18 of 24.
- **Symptom.** At about 48 s, homes took plans of a product that the operator had begun to replace at 24.75 s. All nodes were back by 35.3 s, but the API confirmed the change only at 48.2 s.
- **A wrong guess.** The checker had been [too strict with this schedule before](../late-swaps.md), so it was the first suspect. This time it was right.
- **Cause.** Before it records a smaller contract, a node reads each lender once, and then asks each borrower until that has heard of the recall.

  | time | under order 18 |
  |---|---|
  | 37.4 s | The north has recalled 1,200 W, and heard of 622 W coming back. The south has returned it all |
  | 37.7 s | The loan is settled, so the south's summary leaves it out. That reads as a borrower that has heard of nothing |
  | 46.9 s | The request times out, with a 503 that says to bring back the south's nodes |
  | 48.2 s | The client's try at the next node succeeds |

  By reading it needs no fault, only a loan that is settled between the two readings.
- **Fix.** While a borrower seems to lag, the node also asks the lender whether it has been repaid.
- **Not chosen.** To compare each of the borrower's summaries with a new one of the lender's: while the lender goes on recalling, the borrower could always be a step behind.
  Or to keep settled loans in summaries, which would make every summary larger for good.
- **Run again.** Order 18 passes, as do 23 new ones and 30 free runs.
- **Test.** `apiserver.TestAChangeWaitsForALoanOnlyUntilItIsRepaid`. The schedule was already kept.
