# The JavaScript device answered a dip that had passed

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** Stopped for 14 s across a dip, it discharged on waking, at 50 Hz, and filed a false report.
- **Cause.** It took each queued line of its sensor as current.
- **Fix.** Of lines that have queued it reads only the newest, as the agent does.
- **Test.** `examples/js-device/sensor.test.js`. It fails if every line is passed on, as before.
- **Run again.** The tester's stopped device gives no setpoint, and files no report.
- **Cost.** None.
- **Attacked.** By reading, and by the first case again on real nodes: no setpoint, and no report.
