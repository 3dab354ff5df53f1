# Some setpoints that are clipped and shown late are still taken for another's

- **Status.** Open. It is what is left of [H160](H160-late-clip-read-as-anothers.md).
- **Found by** a tester of that fix.
- **Symptom.** Two inverters showed a response's first write at once. Then they began to show writes after 0.2 s, and to clip 5 kW to 4 kW. Their agents gave up the response, and 3 s after an opt-out both still gave 4 kW.
  One that was late throughout, and came to clip to 0 W, was left held at that. Those that only turned late, or only clipped to 0 W, were handed back. This was with real agents, twice.
- **Cause.** An inverter is known to be late only if a read after a command shows no setpoint at all, which a read after a renewal does not. And 0 W does not count as a clip. So the setpoint is taken for another's, and left to its timer.
- **Test.** `sunspec.TestAClippedSetpointIsReleasedThoughTheInverterTurnedLate` is expected to fail. The clip to 0 W has no marked test: `TestOnlyWhatCouldBeALateClipIsTakenForOurs` requires it to be taken for another's.
- **What failed.** Every inverter was treated as late. That passed the test, but wrote over another's command in `TestASetpointThatWasCancelledOrReplacedIsNotWrittenOver`. The registers are the same in both cases.
