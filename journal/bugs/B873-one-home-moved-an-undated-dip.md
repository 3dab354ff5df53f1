# B873: one home's many reports moved an undated dip

Fixed.

- **Found by** a tester of [B8](B8-dip-with-a-refused-date.md)'s fix, by reading, and shown only in a unit test.
- **Symptom.** Twenty homes gave the true time, and one sent 32 reports that were 1.8 s late. The recording was dated 1.8 s late.
- **Cause.** The date was the median of the reports.
- **Fix.** It is the median of the homes.
- **Test.** `settlement.TestOneHomesManyReportsDoNotMoveAnUndatedDip` failed before.
