# A steady grid made a fast Modbus sensor seem too slow

- **Status.** Mended. The fix of [B111](B111-repeats-dated-as-new.md) caused it.
- **Found by** a tester of that fix, on real processes.
- **Symptom.** A reference sensor measured twenty times a second, to 10 mHz, and the grid drifted by that much in 3 s. The meter said to use a faster sensor, and posted nothing until the dip.
  The event then began in a hole, and a sound fleet's pay factor was 0. In virtual time, after a shorter silence, the crossing was stated 12 s early.
- **Cause.** Nine changes that were each over 1.4 s apart were taken to show a slow sensor, so its repeats were passed on too seldom for the median.
- **Fix.** A sensor is taken to be slow only if a quarter of its changes also pass over a value that it can give. A fast one goes through every value in turn.
- **Test.** `refmeter.TestAFastPolledSensorIsNotTakenForASlowOneOnASteadyGrid`, which fails without it.
- **Run again.** On real processes nothing is logged or unmeasured, the crossing is right to 0.01 s, and the pay factor is 1.
- **Cost.** A sensor that is truly too slow is not said to be so while its value moves by one step at a time, since it then gives just what a fast one would. Its repeats count as readings every 1.4 s, so check in its data sheet how often it measures.
- **Attacked.** Only by reading the change, briefly. Nothing was found.
