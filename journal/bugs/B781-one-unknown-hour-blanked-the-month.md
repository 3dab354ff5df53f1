# B781: one hour with no pay factor emptied every home's pay for the month

Fixed.

- **Found by** a tester of the books.
- **Symptom.** After a gap in the meter's trace, or a restore, no home had a `payable_wh`, and nothing could supply one.
- **Cause.** Homes divided the month's sum, which is null if any hour is.
- **Fix.** Homes divide the hours that are known, and `undecided_wh` is what each held in the others. The API keeps its null sums, and has `known` beside them. An hour in which nothing was held is known to pay nothing.
- **Tests.** `apiserver.TestAnHourWhosePayIsNotKnownLeavesTheOthersPaid` and `pay.TestEachHourIsAPlainSumOfItsMinutes`.
- **Cost.** A home's `payable_wh` is its whole pay only if its `undecided_wh` is 0.
- **Attacked.** After an accepted loss on real processes, the console in a browser showed `1.72 + ?`, which was the sum of the known hour.
