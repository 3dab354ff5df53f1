# An opt-out just after a restart left the equipment held

- **Status.** Mended, but the fix can end another controller's command.
- **Found by** a tester of the clients and connectors.
- **Symptom.** The agent was killed in a response, and started at once. After an opt-out the equipment stayed held for 7 s, until the old timer ran out.
- **Cause.** The new agent took the old one's command for another controller's, or did not see it.
- **Fix.** An agent touches the empty file `holding` with each command, and removes it at the release. One that starts within 12 s of that hands the equipment back, if the command has a timer of our length or, at a charger, our profile's id.
- **Tests.** `agent.TestWhatADeadAgentHeldIsHandedBackByTheNext`, `shelly.TestOnlyARelayThatIsOffByOurTimerIsReclaimed` and `sunspec.TestOnlyASetpointWithOurTimerIsReclaimed` fail without it. `TestAFolderKnowsWhenTheEquipmentWasLastHeld` checks the file.
- **Run again.** With real agents the battery, the heater and the charger are back within 0.5 s of the start, before the opt-out. The time between the kill and the start is still not paid (H2).
- **Cost.** The old response ends up to 9 s sooner, and the fallback follows some 3 s later. Another controller's command is ended if it came in those 12 s with a timer of exactly 10 s. With a disk that cannot be written, the timer hands back as before.
- **Attacked.** The first case passed again with real agents: all three were back within 0.4 s of the start. Then another controller commanded a battery 2 s after a kill. The next agent left a command of 60 s alone, and ended one of 10 s.
- **Open.** Neither an inverter nor a relay says whose command it holds. To note our setpoint in the file would tell most apart at an inverter, and the timer's start would at a relay whose clock is set. Neither was tried.
  The fix stays, since an opt-out that is not obeyed is worse than up to 10 s of another's command. `shelly.TestAnothersCommandWithATimerLikeOursIsNotReclaimed` is expected to fail.
