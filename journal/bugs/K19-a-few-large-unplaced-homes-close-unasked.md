# K19: a statement closes with no reason though a few large homes are unplaced

Open. No time yet.

- **Found by** a tester of suspected faults.
- **Symptom.** Four unplaced records of 204 left the energy 7% short. With five, a reason was asked for.
- **Cause,** as read. `tooManyUnplaced` counts records, and not watts.
- **Test.** `apiserver.TestAStatementThatLacksAFewLargeHomesClosesOnlyWithAReason` is expected to fail.
