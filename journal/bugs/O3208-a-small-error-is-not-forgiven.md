# O3208: FCR-N does not forgive 5% in a calm quarter-hour

- **Status.** Open
- **Found by** a tester of the operator's tools, on real nodes of 0.3.0, twice.
- **Symptom.** Sell FCR-N from 161 sound homes at 49.996 Hz. Nine or ten get 50 to 75% of the full rate, though their error is within 5% of their share. One held 119 W, owed 6 W and erred by 4 W. Homes that owed a watt less were paid in full.
- **Cause.** `quarters.Weight` forgives at most half of what was owed, just above the step at which it forgives all.
- **Proposed fix.** Pay in full whenever the error is at most 5% of the share.
- **Test.** Marked as expected to fail: `quarters.TestASmallErrorIsForgivenInACalmQuarterHour`.
