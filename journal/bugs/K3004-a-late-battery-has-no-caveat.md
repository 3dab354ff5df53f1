# K3004: under FCR-D, a late battery's record has no caveat

- **Status.** Open
- **Found by** a review of changes to the checks.
- **Symptom.** Under FCR-D, have a battery begin up to 7.5 s after its command. Its record does not say `late`, though promise 1 allows 1 s.
- **Cause.** The agent judges lateness by the product's response time alone.
- **Proposed fix.** Judge by the promise's 1 s and 2.5 s too.
- **Test.** Marked as expected to fail: `settlement.TestABatteryThatBeginsAfterFiveSecondsIsLateUnderFCRD`.
