# Some setpoints that are clipped and shown late are still taken for another's

- **Status.** Fixed.
- **Found by** a tester of that fix.
- **Symptom.** Two inverters showed a response's first write at once. Then they began to show writes after 0.2 s, and to clip 5 kW to 4 kW. Their agents gave up the response, and 3 s after an opt-out both still gave 4 kW.
  One that was late throughout, and came to clip to 0 W, was left held at that. Those that only turned late, or only clipped to 0 W, were handed back. This was with real agents, twice.
- **Cause.** An inverter was known to be late only if a read after a command showed no setpoint at all, which a read after a renewal does not. And 0 W did not count as a clip. So the setpoint was taken for another's, and left to its timer.
- **Fix.** Each write is awaited until the inverter has shown it, for up to 2 s. A new setpoint shows by its value, and a renewal by its timer's restart. Meanwhile a setpoint with our timer is ours if it could be that write, clipped, even to 0 W.
- **Tests.** `sunspec.TestAClippedSetpointIsReleasedThoughTheInverterTurnedLate`, which was expected to fail, and `TestAWriteThatIsShownLateIsOursHoweverItIsClipped` fail without it. `TestASmallerCommandJustAfterARenewalIsNotWrittenOver` is a guard.
- **Run again.** With real agents, one inverter came to show writes after 0.2 s and to clip 3 kW to 2 kW in a response, and one was late throughout and clipped to 0 W. Before, both agents gave up. Now both kept their responses to the end of the dip. No opt-out was played there.
- **Cost.** Another controller's smaller command is written over if it keeps our timer, and comes while a write is awaited ([H56](H56-opt-out-after-a-restart.md)). That is until the next read, or 2 s for a write that changes nothing in the registers.
- **What failed.** Every inverter was treated as late. That passed the test, but wrote over another's command in `TestASetpointThatWasCancelledOrReplacedIsNotWrittenOver`. The registers are the same in both cases.
- **Left at the time, with proof.** An inverter that has shown our command, if only by restarting its timer, and then lowers the setpoint, leaves the same registers as another controller that writes that setpoint and keeps our timer.
  One must be released, and the other must not be touched. The agent leaves both to the timer, unless the inverter is known to be late and the setpoint is not 0 W.
  `sunspec.TestASetpointThatTheInverterLowersAfterShowingItIsReleased` was expected to fail, and the guard above plays the same registers.
- **Last fix: [offer only what was seen to work](../seen-to-work.md).** A setpoint with our timer is ours whatever its value, so it is always released. The marked test passes unchanged.
