# A car that resumed gradually lost its baseline

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** Under droop, cars that ramp up over 2 s and 4 s were shed again while they resumed. They were settled 93 kJ and 57 kJ, for about 240 kJ each.
- **Cause.** After a hand-back, the first change in the draw was taken for what the home wants, though it was a point on the ramp, or noise. The next shed froze it as the baseline.
- **Fix.** A load resumes only by rising, by over 2% of its baseline. Its baseline stays until the draw is back there, or has not risen for 1.5 s. While it goes on rising it counts as delivering, past the usual 5 s too.
- **Tests.** `device.TestACarThatResumesGraduallyKeepsItsBaseline` failed before. `TestACarThatRampsToALowerPowerHasThatAsItsBaseline` is a guard.
- **Run again.** The tester's three cars, with real agents and nodes, are settled 1.6% to 1.9% over the script's figure, as is its control.
- **Cost.** A load that resumes at a lower power, and is shed again within 1.5 s, keeps its old baseline for that response. Batteries are treated as before.
