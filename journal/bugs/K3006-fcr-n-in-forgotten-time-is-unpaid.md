# K3006, D3812: FCR-N that was held in forgotten time is not paid

- **Status.** Open
- **Found by** a review of the journal, and a pilot on real nodes of 0.3.0. D3812 was found by reading, and only its test has shown it.
- **Symptom.** Sell FCR-N, take a backup, go on for some minutes, and restore it. Homes resend their tallies, but the time since the backup earns nothing, and its day is `undecided`. D3812: if the backup is from before a home first offered FCR-N, its resent tallies get no weight.
- **Cause.** Revenue goes by what was recorded as armed, which the restore forgot. `quarters.Book` starts a new home's mark at the present.
- **Proposed fix.** Rebuild the armed time from the resent tallies, and start such a home's mark at the backup.
- **Test.** Marked as expected to fail: `apiserver.TestFCRNThatWasHeldInForgottenTimeEarnsOnceItsTalliesAreBack` (K3006), `quarters.TestANewHomesResentTallyIsPaidAfterARestore` (D3812).
