# A renewal that broke off undid what was then done at the inverter

- **Status.** Mended.
- **Found by** a tester of the fix of H52.
- **Symptom.** An inverter went silent in the middle of a renewal, and another controller commanded it meanwhile. After 1.5 s of silence the agent wrote over that for the rest of the dip, and after 6 s it cancelled it. That was 4 of 8 cases, twice, with real agents. In a test, an owner's cancel was written over too.
- **Cause.** After a failed write the next try did not look first. And until a command had been read back, any setpoint was taken for its result.
- **Fix.** Every try after the first looks. A setpoint that we did not write is taken for ours, clipped, only if its timer is set as ours was, or it has none. One that was shown and is now disabled has been cancelled.
- **Tests.** `sunspec.TestWhatIsDoneAtTheInverterStandsWhereverARenewalBrokeOff`, which failed before.
- **Run again.** In all eight cases the real agent writes nothing, and the other controller's 2,000 W stay.
- **Cost.** A look reads 13 registers, not 4. Another's command with a timer of just our length, given in such a silence, is still taken for ours, as in [H56](H56-opt-out-after-a-restart.md).
- **Attacked.** With real agents, silent at each of a renewal's four requests. A command with a timer of 60 s and an owner's cancel stood in all eight cases. One with no timer was written over in one of four: see [H85](H85-untimed-command-written-over.md).
