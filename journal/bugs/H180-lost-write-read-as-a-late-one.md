# After a lost write, another controller's smaller command is written over

- **Status.** Open. The fix of [H160](H160-late-clip-read-as-anothers.md) caused it.
- **Found by** a tester of that fix.
- **Symptom.** Two inverters that show writes at once lost a response's first write. Later another controller asked each for 2 kW, with a timer of 10 s, 0.5 s after a renewal. Their agents wrote 5 kW over that. One that had lost no write was left alone. This was with real agents, twice.
- **Cause.** A read that shows no setpoint after a command marks the inverter as late for the rest of the response, even if the command never arrived.
- **Test.** `sunspec.TestASmallerCommandIsNotWrittenOverAfterALostWrite` is expected to fail. It passes without H160's fix.
- **What failed.** Only a write that was answered was allowed to mark the inverter. That passed the test. But in another, a late inverter clipped a write whose answer was lost, and was no longer handed back, which is worse.
  Taking the mark off once a later write has been shown at once was not tried.
- **Why H160's fix stays.** An opt-out that is not obeyed is worse, and this needs a second controller with a timer like ours.
