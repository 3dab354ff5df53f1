# One wild measurement tripped a device, or made an event

- **Status.** Mended, but for a sensor that has slowed since its probe.
- **Found by** a tester of the clients and connectors.
- **Symptom.** An inverter that measures every 150 ms passed its probe. One measurement of 49 Hz, on a grid at 50 Hz, made it give 5 kW for up to 37 s. At the reference meter, such a one made an event.
- **Cause.** The sensor was polled at 20 Hz, so one measurement filled three places of the median of five.
- **Fix.** The probe notes the shortest time in which the value changed twice, which is longer than one measurement stands. The agent holds back a value's third reading for that long, and the probe's budget allows for it.
  For the meter, see [B111](B111-repeats-dated-as-new.md).
- **Tests.** `agent.TestOneWildMeasurementTripsNothingHoweverOftenItIsPolled` and `refmeter.TestOneWildMeasurementOfAPolledSensorMakesNoEvent`, which fail without it. `agent.TestLatePollsDoNotShortenHowLongAMeasurementIsTakenToStand` guards the probe.
- **Run again.** Real agents whose sensors measure every 50, 125, 150 and 170 ms deliver nothing, and the real meter makes no event.
- **Cost.** Such a device acts on its second measurement of a dip, which is up to 0.1 s later at 170 ms, and within what its probe stated. The probe's file gains `stands_s`; with an older file nothing is held back.
- **Still open.** The bound is the probe's, so a sensor whose firmware comes to measure less often must be probed again. `agent.TestOneWildMeasurementTripsNothingThoughTheSensorHasSlowedSinceItsProbe` is expected to fail.
  No fix was tried. The agent could learn the bound as it runs, but on a steady grid a fast, coarse sensor looks slow, and a true dip would then be answered late.
- **What failed.** The first form spaced repeats by the probe's `refresh_s`. On a busy machine a real probe gave 80 ms for a sensor of 150 ms, which could have let three through.
- **Attacked,** by reading only. Nothing was found: a value that truly repeats is held back once, for no longer than the probe allowed for.
