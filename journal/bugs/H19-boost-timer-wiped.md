# A response wiped a heater's boost timer

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A heater that its owner had turned on for a set time was on for good after a dip.
- **Cause.** A relay has one timer. The driver saw it only while the relay was off, and replaced it.
- **Fix.** A timer that will turn the heater off is another's command, and the agent leaves such equipment alone.
- **Tests.** `shelly.TestAHeaterThatIsOnByItsOwnersTimerIsHeld` and `TestAnothersTimerIsNotWrittenOver`, which failed before.
- **Run again.** The tester's heater goes off by its timer, as its control does.
- **Cost.** A heater offers nothing during a boost, nor ever if its relay has `auto_off`. A response's first command does not wait for a look, so a boost that began in the second before it is not seen.
- **Attacked.** The first case passed again with real agents. A boost in a response's last second was still wiped: see [H30](H30-release-undoes-the-owner.md).
