# Equipment that had slowed since its probe went on offering

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A relay that came to take 0.9 s for a read stayed armed, with no note, though it could not have responded within a second.
- **Cause.** In service only the sensor's speed was watched.
- **Fix.** Each read is timed. If two in a row are slower than the probe's slowest, twice the excess is added to the time to respond, and the offer is withdrawn while that is over a second.
- **Tests.** `agent.TestEquipmentThatAnswersTooSlowlyIsNotOffered`, which fails without it.
- **Run again.** The real agent goes to standby and says why, and is armed again within 4 s of the link being mended.
- **Cost.** A home on a poor network is offered less often. Only the link is watched: power that rises more slowly than in the probe, as with another car, shows only in a response.
