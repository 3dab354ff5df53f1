# Equipment that had slowed since its probe went on offering

- **Status.** Mended for a slower link. Open for power that rises more slowly.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A relay that came to take 0.9 s for a read stayed armed, with no note, though it could not have responded within a second.
- **Cause.** In service only the sensor's speed was watched.
- **Fix.** Each read is timed. If two in a row are slower than the probe's slowest, twice the excess is added to the time to respond, and the offer is withdrawn while that is over a second.
- **Tests.** `agent.TestEquipmentThatAnswersTooSlowlyIsNotOffered`, which fails without it.
- **Run again.** The real agent goes to standby and says why, and is armed again within 4 s of the link being mended.
- **Cost.** A home on a poor network is offered less often. Only the link is watched: power that rises more slowly than in the probe, as with another car, shows only in a response.
- **Attacked.** With real agents. An inverter that took 15 ms for each request, and only just passed its probe, was armed. A car that came to take 1.5 s stayed armed, and its record gave a `to_full_ms` of 1,626. The first case was not run again.
- **Open.** Equipment that is not commanded shows nothing of how fast it would obey, so only repeated probes could foresee the first late response. The offer could be withdrawn after it, until the next probe or car. That was not tried.
  `agent.TestEquipmentWhosePowerHasComeToRiseSlowlyIsNotOffered` is expected to fail.
