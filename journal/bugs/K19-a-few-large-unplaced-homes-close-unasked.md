# K19: a statement closes with no reason though a few large homes are unplaced

Fixed.

- **Found by** a tester of suspected faults.
- **Symptom.** Four unplaced records of 204 left the energy 7% short. With five, a reason was asked for.
- **Cause.** `tooManyUnplaced` counts records, and not watts.
- **Fix.** Each cut sums the ratings of its unplaced homes, but for those whose activation ran on from an earlier event, and is scored.
  If pay is cut, closing needs a reason once they pass 2% of the peak, or of the share of a product that is underpaid. One home alone is still never enough (promise 8).
- **Test.** `apiserver.TestAStatementThatLacksAFewLargeHomesClosesOnlyWithAReason` failed before.
- **Cost.** A byte or more for each cut. A rating is more than a home's share, so a reason is asked for sooner than it need be.
- **Attacked** after the last fix, by another, by reading only. Nothing was found.
