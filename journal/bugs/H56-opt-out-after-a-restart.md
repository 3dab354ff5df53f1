# An opt-out just after a restart left the equipment held

- **Status.** Fixed, by a rule for the installer.
- **Found by** a tester of the clients and connectors.
- **Symptom.** The agent was killed in a response, and started at once. After an opt-out the equipment stayed held for 7 s, until the old timer ran out.
- **Cause.** The new agent took the old one's command for another controller's, or did not see it.
- **Fix.** An agent touches the empty file `holding` with each command, and removes it at the release. One that starts within 12 s of that hands the equipment back, if the command has a timer of our length or, at a charger, our profile's id.
- **Tests.** `agent.TestWhatADeadAgentHeldIsHandedBackByTheNext`, `shelly.TestOnlyARelayThatIsOffByOurTimerIsReclaimed` and `sunspec.TestOnlyASetpointWithOurTimerIsReclaimed` fail without it. `TestAFolderKnowsWhenTheEquipmentWasLastHeld` checks the file.
- **Run again.** With real agents the battery, the heater and the charger are back within 0.5 s of the start, before the opt-out. The time between the kill and the start is still not paid (H2).
- **Cost.** The old response ends up to 9 s sooner, and the fallback follows some 3 s later. Another controller's command is ended if it came in those 12 s with a timer of exactly 10 s. With a disk that cannot be written, the timer hands back as before.
- **Attacked.** The first case passed again with real agents: all three were back within 0.4 s of the start. Then another controller commanded a battery 2 s after a kill. The next agent left a command of 60 s alone, and ended one of 10 s.
- **Second fix.** A relay shows its timer's length to a hundredth of a second, so ours is now 9.97 s, and only that is reclaimed. An inverter counts whole seconds, but shows how many are left.
  A timer that began over 2 s after our last command is another's, both after a restart and after the inverter was silent.
  - *Tests.* `shelly.TestAnothersCommandWithATimerLikeOursIsNotReclaimed`, which was expected to fail, `sunspec.TestACommandWhoseTimerBeganAfterOursIsNotReclaimed` and `TestACommandThatCameWhileTheInverterWasSilentIsNotTakenForOurs` fail without it.
    `TestOnlyARelayThatIsOffByOurTimerIsReclaimed` had a press stand in for our command, and now gives the command.
  - *Run again.* With real agents, a battery and a heater were given a command of 10 s, 2 s after a kill, and the next agents left both alone. A heater and two batteries that nobody else commanded were handed back within 0.1 s of the start, which for one was 3.6 s after the kill.
  - *Cost.* If a relay rounds its timers, an inverter's does not count down, or the file `holding` was not written, a dead agent's command is left to its timer.
- **Open, with proof.** An inverter does not say whose command it holds, and may clip a setpoint. An agent that dies between its write and the next read cannot know what the inverter made of it.
  So our setpoint, clipped, and another's of that value and timer in the same second leave the same registers and the same disk, even if that had our setpoint. One must be ended, and the other must not.
  We end both, since an opt-out that is not obeyed is worse than up to 10 s of another's command. `sunspec.TestACommandWhoseTimerBeganWithOursIsNotReclaimed` is expected to fail.
- **Second reader, who did not write the proof: accepted, for less than the known issue.** It holds for a command of our timer, in the same second, whose setpoint could be ours, clipped. The marked test is such a case: 1 kW after our 3 kW.
  It does not cover a setpoint that is larger than ours, or of the other sign, or that differs from one which the agent had already read back. Those are ended too, because the disk does not have our setpoint and `Reclaim` never compares it.
  Nor does it cover the second of the 2 s, which is slack for the command's time. Storing the setpoint, or an odd timer like the relay's, would make the bug rarer, and neither would end it. This is by reading.
- **Attacked.** The second fix, with real agents that were killed in a dip and started 1 s later: two heaters, a charger and an inverter that shows writes late were handed back within 0.4 s of the start. The rest was only read. Nothing was found.
- **Third fix.** An inverter's timer is now 9 s, so a command with a round timer is never taken for ours.
  - *Tests.* `sunspec.TestAnothersCommandWithARoundTimerIsNeverTakenForOurs` fails without it, at a renewal, a release and a restart.
    `TestAFirstCommandWritesOverNoSetpointButOurs`, `TestOnlyWhatCouldBeALateClipIsTakenForOurs` and `TestARecallTellsOnlyOfOurSetpoint` spell out our timer, and now have a second less.
  - *Run again.* At a real agent's late inverter, another controller asked for 1 kW with a timer of 10 s, 0.5 s after a renewal. Before, the agent wrote over that. Now it left it alone. The restart was not played with real agents.
  - *Cost.* An inverter whose link is away lets go a second sooner: 6 to 9 s into the gap.
  - *Still open.* A controller that sets 9 s, or sets no timer and so keeps ours. Both marked tests are such cases.
  - *Why the setpoint is not stored.* This was not built. To be trusted, it must be on disk before each write, and under droop those come 20 times a second. A response would then wait for a disk that may hang (promise 1).
    If it is stored behind the write, a kill can leave an older one, and our own command is not handed back (promise 7). Nor would it tell a clip from another's smaller setpoint.
- **Last fix: [offer only what was seen to work](../seen-to-work.md).** Nothing else may write an enrolled inverter's setpoint, so one with our timer is ours. The marked test now demands that it is handed back.
