# A Modbus sensor's repeats were dated as new measurements

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** With a reference sensor that measures once a second, a crossing was stated 0.92 s late, and a sound fleet's pay factor was 0. Even at twenty a second it was 0.28.
- **Cause.** The meter polled at 20 Hz and dated every answer as a measurement. The trace was a staircase of close samples, so [B64](B64-coarse-trace-cost-the-pay.md)'s wider band never applied.
- **Fix.** `driver.Measurements` polls every 10 ms while a measurement is due, and passes on a value when it changes. It passes on a repeat only once that has stood for longer than the sensor has lately taken to change twice.
  The trace is then what the same sensor gives through `lines`, and one that is too slow is refused in the same way.
- **Tests.** `refmeter.TestASensorThatIsPolledFasterThanItMeasuresDatesADipRightly` and `TestAPolledSensorThatMeasuresTooSeldomIsSaidToBeTooSlow`, which fail with plain polls. `agent.TestAReferenceMeterIsGivenOnlyAPolledSensorsMeasurements` guards the wiring.
- **Run again.** On real processes the gentle dip's crossing is right to 0.01 s, with a measurement every 1, 0.2 or 0.05 s. The first case's pay factor is 1.
  On a very busy machine, five other cases had errors of 3.1% to 3.9%, and so factors of 0.78 to 0.97. Two of those were run again, each beside the same sensor through `lines`: all four had a factor of 1.
- **Cost.** Up to 100 polls a second. As through `lines`, a sensor that measures once a second dates a steep dip poorly (0.31 s late), and its median hides a dip of under three measurements.
  Until the value has changed twice, a repeat counts only after 1.4 s. A sensor that is slower than that is known to be so only after nine changes.
- **Attacked.** On real processes, with a fast sensor of 10 mHz on a grid that drifts. That found [B120](B120-steady-grid-silenced-the-meter.md), which this fix caused. By reading, a rig whose value has long been constant and then steps has that step dated up to 0.7 s early.
