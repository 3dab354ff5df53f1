# A command with no timer was written over after a silence

- **Status.** Mended.
- **Found by** a tester of the fix of H76.
- **Symptom.** An inverter went silent as a renewal wrote its setpoint, and another controller gave it a command with no timer. The real agent wrote over that for the rest of the dip.
- **Cause.** A setpoint with no timer was taken for our own, clipped, and the next try renewed it before any reading could show that the timer was gone.
- **Fix.** If the inverter has shown our timer, and a renewal finds what may be our setpoint with none, it releases that and ends the response.
- **Tests.** `sunspec.TestACommandWithNoTimerIsNotWrittenOverAfterARenewalBrokeOff` fails without it.
- **Run again.** The real agent releases the inverter once, and writes no more. The other eleven cases are as before.
- **Cost.** That command is ended, not left alone, as [the agent's notes](../../internal/agent/README.md#the-equipment) say: it may be our own, and nothing else would end it.
- **Attacked.** The twelve cases were run again with real agents. No setpoint was written over another's, and no command with a timer was ended. Reading the change showed nothing more.
