# V1660: the checker set a shortfall against the share from before it

Fixed. It was a false alarm of `prearm sim check`. The operator was told the truth.

- **Found by** CI, in `TestStaircaseSchedules/emptying/4` under order 1. That schedule is kept.
- **Symptom.** "At 100.081 s added was 2064 W short, but 9776 W were reported."
- **What was true.** The homes had acknowledged 9,776 W and could deliver just that, throughout the call. The region's share rose from nothing to 16,000 W, and fell due at 100.090 s.
  It was short until about 100.7 s, because its operator had emptied it and was still filling it, as in [V1604](V1604-an-emptied-region-waits-for-its-operator.md). The answer showed that.
- **Cause.** An answer hides a shortfall if it is over the share less what is lacking. The checker took what was lacking at the call's ticks, from 100.090 s, and the share at its start, 9 ms earlier.
  So the most that could be reported was 0 W less 2,064 W. Only a call that begins in the 10 ms before a share falls due can meet this.
- **Fix.** The share is read at the call's first tick. Where it falls in those 10 ms, that is stricter than before.
- **Wrong guesses.** We suspected the new admission rules and [C1601](C1601-a-total-that-was-never-held.md)'s floors. Printing both sides of the comparison cleared them.
- **Test.** `check.TestACallAsAShareRisesIsJudgedByTheShareThatFellShort` has answers at the limit and one watt over it.
