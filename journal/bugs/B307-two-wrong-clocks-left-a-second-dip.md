# Two wrong clocks in one event left a second copy of its dip

- **Status.** Fixed.
- **Found by** `TestProductSchedules/8100044`, which is kept.
- **Symptom.** After the true recording was imported, an event was 12 s too long, and its first seconds were scored on 0 W.
- **Cause.** The meter's clock went 12 s fast just before a dip, and an hour slow in it. The trace [kept the fast clock](../one-clock.md) to the end. The recording replaced all that this clock had posted itself, so the later samples were posted again by their own.
  That was an hour slow, so they were refused, and stayed where they were. Their dip was then on the trace twice, and their run kept the fast clock in force for dating reports.
- **Fix.** Such samples go by the clock that the trace had before, unless the trace contradicts them there. The checks for closed statements cover that place too.
- **Test.** `settlement.TestSamplesOfTwoWrongClocksLeaveNoSecondDip` failed before.
- **Not chosen.** To try the earlier clock first. It may be a wrong one that the operator has yet to replace, while the meter's own is usually the one that was put right.
