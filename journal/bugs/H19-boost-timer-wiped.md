# A response wiped a heater's boost timer

- **Status.** Fixed.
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
- **What no look can mend.** `Switch.Set` has no condition, wipes the timer, and answers only whether the relay was on. So a timer that is set after the last look leaves no trace in anything that the agent can ask for. That window is one round trip before each command, or a second if the first look is too slow to wait for (promise 1).
- **Attacked again.** With real agents, boosts that began 0.2 s before a dip, and at its crossing, were left alone and ended by their timers. Nothing was found.
- **Third fix.** The driver follows the relay's notifications over a WebSocket. If a boost was announced between a look and a command, and the relay is as that command left it, the next read sets the boost again for the time that it had left.
  - *Tests.* `shelly.TestABoostThatACommandWipedIsSetAgain`, for a first command, a renewal and a release, fails without it. `TestABoostThatItsOwnerEndedIsNotSetAgain` is a guard.
  - *Run again.* With real agents and a second emulator, boosts that began just before a first command and a renewal were back after 0.07 and 0.2 s. No real relay was at hand.
  - *Cost.* One more connection to the relay. The heater is off for that moment, and the boost's end can move by a second.
- **Left at the time, with proof.** With no socket, nothing tells of the boost. That is so for 5 s after one breaks, and on a relay with a password whose challenge has another form than a numeric nonce: a login that fails is not repeated.
  A script on the relay could see the boost, but would leave our code on the owner's equipment. It was not built. `shelly.TestABoostThatBeginsBetweenALookAndACommandIsKept` was expected to fail.
- **Attacked.** The third fix, with real agents and a third emulator. A boost that crossed a first command was set again, also if its notification was 0.6 s late, and so was one that crossed the release for an opt-out or a stop in a dip. No boost was made up.
  One whose notification was 1.5 s late was lost, as with no socket. By reading, so is one that crosses the last release of an agent that stops after the dip.
- **Last fix: [offer only what was seen to work](../seen-to-work.md).** The agent offers nothing, and sends no command, while the notifications are not heard. The socket is checked every 2 s. The marked test now demands that, and passes.
