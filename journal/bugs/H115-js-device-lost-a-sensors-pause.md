# The JavaScript device did not report a pause of its sensor

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** With a pause of 1.2 s in a dip of 10 s it went on discharging, and was settled 12.5% short.
- **Cause.** After a second with no reading it ended the account, as of the last reading, but not the response. Rule 10 of the protocol allowed that.
- **Fix.** As the Go device does, it offers nothing after a second, but keeps the response, the account and its checkpoints going for 10 s. Rule 10 now asks for that.
- **Tests.** In `controller.test.js`, "what is delivered in a pause of the sensor is reported" and "readings that come too seldom…" fail without it. "A silent sensor ends the activation" had demanded the faulty report after 1 s. It now demands no offer after 1 s, and the whole report after 10 s.
- **Run again.** The real device is 0.3% over, and its control 0.1%.
- **Cost.** A device whose sensor has died reports 9 s later.
- **Attacked.** By reading, and by running its tests. Nothing was found.
