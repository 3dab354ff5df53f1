# After a lost write, another controller's smaller command is written over

- **Status.** Mended. The fix of [H160](H160-late-clip-read-as-anothers.md) caused it.
- **Found by** a tester of that fix.
- **Symptom.** Two inverters that show writes at once lost a response's first write. Later another controller asked each for 2 kW, with a timer of 10 s, 0.5 s after a renewal. Their agents wrote 5 kW over that. One that had lost no write was left alone. This was with real agents, twice.
- **Cause.** A read that showed no setpoint after a command marked the inverter as late for the rest of the response, even if the command never arrived.
- **Fix.** An inverter is late only once it has shown a write late. A write that has not been shown is only awaited, until it or a later one is ([H181](H181-late-clip-still-read-as-anothers.md)).
- **Test.** `sunspec.TestASmallerCommandIsNotWrittenOverAfterALostWrite`, which was expected to fail, and is otherwise unchanged.
- **Run again.** A real agent's first write was refused, and another controller asked for 1 kW, 0.5 s after a renewal, keeping our timer. Before, the agent wrote over that. Now it left it alone.
- **Cost.** None beyond H181's.
- **What failed.** Only a write that was answered was allowed to mark the inverter. That passed the test. But in another, a late inverter clipped a write whose answer was lost, and was no longer handed back, which is worse.

The newest change here, made after 5a52152, has not been attacked.
