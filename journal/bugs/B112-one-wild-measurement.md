# One wild measurement tripped a device, or made an event

- **Status.** Fixed.
- **Found by** a tester of the clients and connectors.
- **Symptom.** An inverter that measures every 150 ms passed its probe. One measurement of 49 Hz, on a grid at 50 Hz, made it give 5 kW for up to 37 s. At the reference meter, such a one made an event.
- **Cause.** The sensor was polled at 20 Hz, so one measurement filled three places of the median of five.
- **Fix.** The probe notes the shortest time in which the value changed twice, which is longer than one measurement stands. The agent holds back a value's third reading for that long, and the probe's budget allows for it.
  For the meter, see [B111](B111-repeats-dated-as-new.md).
- **Tests.** `agent.TestOneWildMeasurementTripsNothingHoweverOftenItIsPolled` and `refmeter.TestOneWildMeasurementOfAPolledSensorMakesNoEvent`, which fail without it. `agent.TestLatePollsDoNotShortenHowLongAMeasurementIsTakenToStand` guards the probe.
- **Run again.** Real agents whose sensors measure every 50, 125, 150 and 170 ms deliver nothing, and the real meter makes no event.
- **Cost.** Such a device acts on its second measurement of a dip, which is up to 0.1 s later at 170 ms, and within what its probe stated. The probe's file gains `stands_s`; with an older file nothing is held back.
- **Second fix.** The bound was the probe's alone, so a sensor that had slowed since still tripped the device. The agent now takes the same measure in service, over the value's last 32 changes. It uses that if a dip would still be answered within a second.
  If not, and a quarter of the changes skip a value, the sensor is surely too slow: its repeats are held back, for up to 1.4 s, and the offer is withdrawn until it is fast again.
  - *Tests.* `agent.TestOneWildMeasurementTripsNothingThoughTheSensorHasSlowedSinceItsProbe` was expected to fail, and passes. `TestASensorThatHasBecomeTooSlowTripsNothingAndIsNotOffered` has the withdrawal, and `TestAFastSensorOnASteadyGridAnswersADipInTime` is a guard.
  - *Run again.* A real agent's inverter was probed at 20 ms, and slowed to 160 ms. A wild measurement tripped it before. Now eight did not, and it answered a true dip in 0.33 s.
  - *Cost.* A fast sensor whose value has changed seldom can answer a step to one unchanging value later, though within the second. In 6 hours each of 54 random walks, with sensors of 50 to 170 ms and steps of 1 to 10 mHz, none was withdrawn, and the mean added wait was under 1 ms.
- **Left at the time, with proof.** A coarse sensor that measures once a second, on a steady grid, gives the very readings of a fast one. Its wild measurement then reads as a true dip does for a whole second, by when the fast one must have acted (promise 1).
  In those walks, sensors of 0.3 to 1 s were found out over 97% of the time if they had steps of 1 mHz and any noise, and hardly ever with steps of 10 mHz. Nor is a sensor known to have slowed until its quick changes have left the last 32.
  `agent.TestOneWildMeasurementTripsNothingThoughACoarseSensorHasSlowedALot` was expected to fail.
- **What failed.** The first form spaced repeats by the probe's `refresh_s`. On a busy machine a real probe gave 80 ms for a sensor of 150 ms, which could have let three through.
- **Attacked,** the first fix, by reading only. Nothing was found: a value that truly repeats is held back once, for no longer than the probe allowed for.
- **Last fix: [offer only what was seen to work](../seen-to-work.md).** A sensor that has not been seen to be fast in its last 32 changes is not offered, and its repeats are held back. The marked test passes unchanged.
