# A response's first command wiped another controller's

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A command of 600 s that was given to a battery 0.15 s before a dip was written over, and then released, in 3 of 3 homes.
- **Cause.** The inverter's driver looked before each command but a response's first (H16), and the last reading could be a second old.
- **Fix.** It looks before the first too, and writes over no setpoint but its own last, which it knows by its value and its timer.
- **Tests.** `sunspec.TestAFirstCommandWritesOverNoSetpointButOurs` fails without it.
- **Run again.** The real agents wrote nothing to the three batteries, which went on drawing 2,000 W.
- **Cost.** One round trip more before a battery responds. The probe measures it: eight emulated inverters were accepted with 582 to 678 ms, against 564 to 633 ms before. Modbus cannot look and write in one step, so a command that comes between the two is still lost.
- **Attacked.** On real processes. Six batteries were given a command as the dip began, with no timer, one of 10 s and one of 600 s. The agents wrote nothing to them, in the dip or after it.
- **Marked test.** `sunspec.TestACommandBetweenTheLookAndTheWriteIsLeftAlone` shows what is left.
