# K20: after a restore, a booking vouched for a stale share

Fixed.

- **Found by.** Known from reading, and then shown on real processes by a tester of suspected bugs.
- **Symptom.** Tomorrow's block was booked before the contract was set again. A dip was then stated against 60 kW, as known, and closed. 30 kW had been sold.
- **Cause.** Any amendment ended the doubt. That was only half of it: with no booking at all, the time since the restore was stated as known until a different contract was set, so a statement could be closed first.
- **Fix.** The contract is assumed until the standing one is set. Setting the same one then vouches for the time since the restore. A change of blocks alone only lengthens the forgotten time, by whichever route it comes.
- **A wrong first try.** It took any setting that left the standing contract alone, but changed the books, for a booking. An added region or an ended block changes the books too, so the doubt never ended. A replay of O411 showed that.
- **Cost.** No statement since a restore closes until the contract has been set again, which the guide already asked for.
- **Test.** `fleet.TestOnlySettingTheStandingContractEndsTheDoubtAboutIt`.
- **Attacked.** A file of terms alone still vouches for the share: [B621](B621-terms-vouch-for-a-stale-share.md).
