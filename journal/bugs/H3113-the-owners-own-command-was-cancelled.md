# H3113: the owner's own command was cancelled, and replaced

- **Status.** Mended.
- **Found by** a tester of homes.
- **Symptom.** The owner set a shared inverter to charge at 4 kW, with no timer. The agent cancelled that within 1 s, and was back at its schedule in 3 s, with no note.
- **Cause.** A setpoint with no timer was always ended, since it might be the agent's own, which has lost its timer. That was written for a response of minutes, but a shared battery is held all day. And only a cancel paused the schedule.
- **Fix.** `setpoint.Hold.anothers` is the one test of whose a setpoint is, in both inverter drivers. One with no timer is another's if our timer has been seen to run, and its power is none that we lately asked for. The actuator leaves whatever the driver calls replaced, and any takeover pauses the schedule for 10 minutes.
- **Not taken.** Leaving every setpoint with no timer, once the timer has worked. An inverter that restarted with our power and no timer would then discharge for ever.
- **Cost.** A register map costs a request more, only while a command has no timer. An owner who asks for exactly the agent's power still has that ended, with the pause. A relay has no power to go by.
- **Tests.** `sunspec.TestASetpointWithNoTimerIsEndedOnlyIfItMayBeOurs`, `regmap.TestACommandWithNoTimerIsEndedOnlyIfItMayBeOurs` and `agent.TestTheOwnersOwnCommandIsLeftAndPausesTheSchedule`.
