# Another controller's command was written over

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** In a response, another's command with a timer of up to 20 s was overwritten within 3 s. Under droop, one with any timer could be wiped by the next setpoint.
- **Cause.** The agent knew its own command only by the timer (see [H6](H6-another-controller.md)), and wrote without looking.
- **Fix.** The inverter's driver remembers its setpoints, and what the inverter made of them. Any other is another's. It looks before each command but a response's first (and now before that too: see [H112](H112-first-command-wiped-anothers.md)), and before a release. The relay's driver knows its timer by the length, and looks before each renewal.
- **Tests.** `sunspec.TestASetpointThatWasCancelledOrReplacedIsNotWrittenOver`, `shelly.TestAnothersTimerIsNotWrittenOver` and `agent.TestAnotherControllerWithATimerLikeOursIsLeftAlone`. All failed before.
- **Run again.** With real agents under droop, a command with a timer of 15 s is left alone, and so are all 12 overrides while frequency falls.
- **Cost.** Each later command to an inverter takes four round trips, not two, and to a relay two, not one. Neither protocol can look and write in one step, so a command that comes between the two is still lost.
  An inverter that changes the setpoint's register by itself, some time after the write, loses that response.
- **What failed.** At first the first command was read back too. That lengthened the rise that the probe measures, and on a busy machine it refused 3 of 12 batteries.
- **Attacked.** With real agents under droop, the 12 overrides were again left alone. The relay's release did not look first: see [H30](H30-release-undoes-the-owner.md).
