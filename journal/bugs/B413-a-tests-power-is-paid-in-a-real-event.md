# B413: a test's power is paid and scored in the real dip that ends it

Fixed. An agent of 0.1.0 is told of no test: see [admission](../admission.md).

- **Found by** a tester of the books.
- **Symptom.** A dip to 49.88 Hz ended a prequalification test. Its statement had 9.6 MJ, where 0.61 MJ was asked, and a pay factor of 0.
- **Cause.** A test's response is handed back on the usual ramp, and an activation counted all that the equipment gave from its crossing. So did one that came in the 45 s after a test.
- **Fix.** A response and its remainder know that they answer a test. Until that power is gone, a real activation counts only what its own response asks for: `Device.credited`. That holds for its energy, its series and its way back. Telemetry still has the true power.
- **Not chosen.** Handing the test's power back at the crossing would deepen the real dip.
- **Tests.** `device.TestATestsPowerIsNotPaidInTheDipThatEndsIt`, and `TestADipAfterATestIsPaidAsIfThereHadBeenNone` for four products and three depths.
- **Cost.** For up to 75 s the event's series is under what the grid really got. An agent of `01cbffce` reports as before, and nothing in its report tells the two powers apart.
- **Attacked.** By reading only, which found nothing.
