# A response wiped a heater's boost timer

- **Status.** Mended, but for what the owner does between the agent's look and its command.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A heater that its owner had turned on for a set time was on for good after a dip.
- **Cause.** A relay has one timer. The driver saw it only while the relay was off, and replaced it.
- **Fix.** A timer that will turn the heater off is another's command, and the agent leaves such equipment alone.
- **Tests.** `shelly.TestAHeaterThatIsOnByItsOwnersTimerIsHeld` and `TestAnothersTimerIsNotWrittenOver`, which failed before.
- **Run again.** The tester's heater goes off by its timer, as its control does.
- **Cost.** A heater offers nothing during a boost, nor ever if its relay has `auto_off`.
- **Attacked.** The first case passed again with real agents. A boost in a response's last second was still wiped: see [H30](H30-release-undoes-the-owner.md).
- **Second fix.** A response's first command did not wait for a look, so a boost that began in the second before it was wiped. It now looks first, for up to 0.15 s.
  `shelly.TestAResponseLeavesABoostThatHasJustBegun` failed before, and `TestAResponseDoesNotWaitForALookThatHangs` is a guard. A heater is shed one round trip later.
- **Open, with proof.** `Switch.Set` has no condition, wipes the timer, and answers only whether the relay was on. So a timer that is set after the last look leaves no trace in anything that the agent can read. That window is one round trip before each command, or a second if the first look is too slow to wait for (promise 1).
  `shelly.TestABoostThatBeginsBetweenALookAndACommandIsKept` is expected to fail.
- **Attacked again.** With real agents, boosts that began 0.2 s before a dip, and at its crossing, were left alone and ended by their timers. Nothing was found.
  The proof holds for the calls that the driver makes. It does not cover a script on the relay, or its notifications over a WebSocket. Neither was tried, since only an emulator was at hand.
