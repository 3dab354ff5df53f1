# P3602, P3617: the probe proved one movement, and others were sold

- **Status.** Mended.
- **Found by** a tester who compared the project with reports of real equipment.
- **Symptom.** An inverter that charges at no more than 500 W had 2,010 W of FCR-N armed (P3602). One that rests for 5 s between charging and discharging had 4,080 W armed while it charged at 1,000 W, and gave 1,000 W in time (P3617).
- **Cause.** The probe went only from rest to discharging.
- **Fix.** The probe takes a battery through zero, to its most in the other direction, and back through zero, within the owner's, the inverter's and the site's limits. `Findings.unproved` says what that did not show.
  - Without a pass through zero in time, a battery that is charging offers only to stop, whether it is shared or not, until its rest is over. For rises the same holds of one that is discharging.
  - FCR-N needs both passes, and has only the watts that the battery was seen to take.
  - The probe prints each such limit with its reason, and the owner's page names it while it binds.
- **Not taken.** Refusing such a battery, or its schedule. It serves well from rest, and its owner's wish harms nobody. Trusting an earlier release's probe was not taken either, since that proved nothing of this.
- **Cost.** A probe takes about 0.5 s more, and up to half a minute for a battery that rests. It charges from the grid for a moment. A battery that was probed by an earlier release, or while full, has those limits until it is probed again.
- **What failed.** Ending the probe on a charge. A battery that rests was then refused by a second probe straight after.
- **Tests.** `agent.TestAProbeProvesEachMovementOfABattery`, `TestAProbeChargesOnlyWithinTheImportLimit` and `TestOnlyWhatWasProvedIsOffered`.
