# H5103: a unit on a shared line is ignored for up to 30 s after it is back

- **Status.** Open.
- **Found by** a tester of the clients and connectors.
- **Symptom.** An inverter had restarted, and had been answering for 10 s. It gave nothing in the next 8 s of a dip, by a plan or by its fallback. The page said that it had stopped answering. The shortfall is reported.
- **Steps.** Put a battery and the frequency meter on one `tcp://` url, as units 1 and 2, and sell the battery. Let unit 1 be silent for 14 s. Play a dip 10 s after it is back. After a silence of 10 s it gives its whole share.
- **Promise.** 1. The manual does not mention the wait.
- **Cause.** After `deadAfter`, `line.use` asks a silent unit only once in `deadRetry`, which is 30 s, even in a dip. By reading, if that unit is the sensor, every device of the site is blind for as long.
- **Proposed fix.** Mend [H5101](H5101-a-silent-unit-makes-its-neighbour-late.md), so that a try costs the others little. Then try about once a second.
- **Test.** `modbus.TestAUnitThatHasRestartedIsSoonAskedAgain` is expected to fail.
