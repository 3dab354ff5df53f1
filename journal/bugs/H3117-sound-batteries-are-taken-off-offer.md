# H3117, D3809: sound batteries are taken off offer

- **Status.** Open
- **Found by** testers of homes and of the reserve, with real agents of 0.3.0 and mock inverters. Each showed at least twice.
- **Symptom.** H3117: an inverter takes 28 ms for each Modbus request, and passes the probe. Beside FCR-N it holds its share of FCR-D for 9 to 50% of the time. D3809: a battery at 20% first reads 100%. It stays in doubt, and its schedule does not charge it, for about 45 minutes by the code.
- **Cause.** FCR-N's commands probably delay the readings, and the probe streams none. `belief.takeCharge` distrusts a first 0%, but not a first 100%.
- **Proposed fix.** Probe with those commands, or pace them. Distrust a first 100% too.
- **Test.** Marked as expected to fail: `belief.TestAFirstReadingOfAFullBatteryCastsNoLongDoubt` (D3809). None shows H3117 yet.
