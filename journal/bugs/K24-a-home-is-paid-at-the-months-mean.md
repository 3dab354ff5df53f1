# K24: a home is paid at the month's mean, whichever hours it held

Open. No time yet.

- **Found by** a tester of suspected faults.
- **Symptom.** Eight homes held the share only in an hour that earned nothing. They were paid 304 Wh of the 713 that others earned in the next.
- **Cause,** as read. A shard keeps one figure for each home and month, so `Homes.Divide` has one weight.
- **Test.** `apiserver.TestAHomeIsPaidOnlyForTheHoursInWhichItHeldPower` is expected to fail.
