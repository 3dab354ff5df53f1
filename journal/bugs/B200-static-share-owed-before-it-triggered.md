# A static share that was added above the trigger was owed at once

- **Status.** Mended. The fix of [B190](B190-contract-changed-in-an-event.md) caused it.
- **Found by** a tester of that fix, on five real nodes, with no fault.
- **Symptom.** A dip recovered to 49.83 Hz, between the trigger and the release. A block then raised 300 kW to 450 kW. The new plans were armed, and waited for 49.8 Hz as they must. The error was 31%, and the pay factor 0. With no growth it was 1.
- **Cause.** The new contract's step was held from a crossing that came before that contract.
- **Fix.** What was owed stays owed, up to the new share. The rest is owed once frequency has been below the trigger since the change, and the band's lower edge asks for it only if that was so after the lease of grace. The upper edge is as it was.
- **Test.** `settlement.TestAStaticShareThatIsAddedAboveTheTriggerIsNotOwed` fails without it.
- **Run again.** That case, once: an error of 1.7%, and a factor of 1. B190's own case, once: 1.4%, and 1.
- **Cost.** If frequency leaves the trigger within the lease, and does not return, a fleet that did not grow is not penalised.
- **What failed.** Nothing else was tried.
- **Attacked.** By reading, and by the changes of product on real nodes that B190's page lists. Nothing was found in this fix, and its own case was not run again. The score proved to ignore the sustain time: [B220](B220-scored-beyond-the-sustain-time.md).
