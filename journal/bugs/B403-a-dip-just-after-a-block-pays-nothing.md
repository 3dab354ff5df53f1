# B403: a dip just after a smaller block begins pays nothing

Open. No time yet.

- **Found by** a tester of the books.
- **Symptom.** A block lowered 1.0 MW to 0.8, and a dip crossed 4 s later. The sound fleet still held some old plans, and got an error of 7 to 9%, so a pay factor of 0 for the hour. A dip 2 s before the block got 1.
- **Cause,** as read. `salesHistory.during` lists only the changes after the crossing, so the score does not allow for the lease that follows an earlier one.
- **Test.** `fleet.TestADipJustAfterASmallerBlockBeginsIsPaid` is expected to fail.
