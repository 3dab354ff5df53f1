# A release that was tried again cancelled another controller's command

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** An inverter was silent for 6 s in a response, and another controller commanded it meanwhile. Once the link was back, the agent disabled that setpoint.
- **Cause.** The driver forgot its setpoints at the first try of a release, so the next wrote without a look.
- **Fix.** Every try looks first, and the setpoints are kept until one succeeds. A setpoint counts as ours from before it is written, in case the answer is lost.
- **Tests.** `sunspec.TestAReleaseThatIsTriedAgainEndsOnlyOurSetpoint`, which failed before.
- **Run again.** The real agent writes nothing, and the other controller's 2,000 W stay.
- **Cost.** A release whose look fails is not written. It is tried again, or, if the agent is stopping, left to the revert timer.
- **Attacked.** The first case passed again with real agents. It did not if the link broke in the middle of a renewal: see [H76](H76-broken-renewal-undid-another.md).
