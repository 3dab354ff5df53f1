# Armed time under an earlier leader stays on the wrong day

- **Status.** Open.
- **Found by** the audit, in `apiserver.TestArmedTimeMovesToItsTrueHalfHourWhenTheClocksAreSet`. At 997026c2 it fails under 5 of orders 1 to 24.
- **Symptom.** There is no live meter, the operator has said to trust the wall clocks, and all five are a day slow. Once they are set, about 2 s of armed time is still on the day before.
- **Cause.** A shard's leader sees its own clock being set, and the time since it began to lead is moved. In those orders one shard changed its leader 9 s after the start. Nothing shows that the earlier leader's clock was wrong too.
- **Not chosen.** Carrying the correction back wherever the wall clock ran on smoothly from one leader to the next. A machine with no battery for its clock resumes from the time at which it stopped, so one long outage would then move all of the history.
- **Way round.** Run a live meter, which reads every node's clock.
