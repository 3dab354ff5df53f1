# A car that resumed gradually lost its baseline

- **Status.** Mended for a car that ramps up. Open for one that pauses on the way, or has just resumed at a lower power.
- **Found by** a tester of the clients and connectors.
- **Symptom.** Under droop, cars that ramp up over 2 s and 4 s were shed again while they resumed. They were settled 93 kJ and 57 kJ, for about 240 kJ each.
- **Cause.** After a hand-back, the first change in the draw was taken for what the home wants, though it was a point on the ramp, or noise. The next shed froze it as the baseline.
- **Fix.** A load resumes only by rising, by over 2% of its baseline. Its baseline stays until the draw is back there, or has not risen for 1.5 s. While it goes on rising it counts as delivering, past the usual 5 s too.
- **Tests.** `device.TestACarThatResumesGraduallyKeepsItsBaseline` failed before. `TestACarThatRampsToALowerPowerHasThatAsItsBaseline` is a guard.
- **Run again.** The tester's three cars, with real agents and nodes, are settled 1.6% to 1.9% over the script's figure, as is its control.
- **Cost.** A load that resumes at a lower power, and is shed again within 1.5 s, keeps its old baseline for that response. Batteries are treated as before.
- **Attacked.** A tester of this fix ran the first case again (1.7% and 1.8% over, the control 2.1%), and then other cars, with real agents and nodes, before and after the fix. All were handed back for about 2 s, and shed for 30 s more.
  One that resumed at 3.5 kW of its 7, 1.2 s before the second shed, was settled 91% over. Before the fix it was 7% over, so the fix made that worse; if no reading fell in between, it was 95% over either way.
  One that draws 400 W for 3.5 s before its full power was settled 86% short, before and after.
- **Open.** When it is shed, the first looks just like a car on a ramp, and the second like one that wants less. A wait of 0.5 s in place of 1.5 s was tried: a ramp that is read once a second then loses 81%. A longer one overpays more cars.
  The fix stays, since a car that ramps does so at every resumption, and the overpayment needs its wants to change during a shed. `TestACarThatIsShedAsItResumesHasWhatItWantsAsItsBaseline` is expected to fail.
