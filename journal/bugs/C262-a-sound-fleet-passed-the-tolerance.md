# A sound fleet gave 103.03%, and lost a hundredth of its pay

- **Status.** Fixed.
- **Found by** `virtual.TestASoundFleetIsPaidInFull/8` under order 1. Two of twelve fresh seeds failed too, one at 103.7%.
- **Symptom.** 600 homes sell 300 kW. The first dip peaked at 103.03% of that, and its pay factor was 0.99. No promise broke.
- **Wrong guess.** That a load's draw had risen by under 2%. This fleet's draws do not vary.
- **Cause,** traced. The plans stood at exactly 309,000 W. A battery withdrew 95 W, and the same log entry gave those to another, to even out the duty. Frequency crossed before the first had its reply, so both responded.
  The planner measured the room under 103% by the newest plans sent, and not by those that might be in force.
- **Fix.** It measures that room by the ledger's ceiling. See [full pay](../full-pay.md#what-may-be-in-force).
- **Tests.** That seed, with its assertions unchanged, and `planner.TestOnlyAGapTakesWhatMayBeInForceOverTheTolerance`.
