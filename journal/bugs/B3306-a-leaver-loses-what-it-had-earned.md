# B3306, O3200, D3803: a customer who leaves loses FCR-N pay that was already earned

- **Status.** Mended
- **Found by** two testers, of the books and of the operator's tools, and by a reviewer of the design.
- **Symptom.** Homes served a whole sale, and were then removed or suspended. They earned 0.00, and the others had their money. A lower rating likewise cut 1.41 EUR to 0.59.
- **Cause.** A tally comes up to 75 minutes after its time, and was weighed by the home's standing and rating when it came.
- **Fix.** Each change notes what the home could be asked for until then (`quarters/bounds.go`), by the order's first date. A tally is bounded by the mean of that over its own time. The notes go with a home that moves, and are dropped once that time is counted.
  A trace is now believed up to the home's highest rating, as a report is.
- **Not taken.** To drop the test of standing altogether is simpler, but a suspended liar could then go on earning. To use the highest rating would let a raise reach back.
- **Tests.** `shard.TestATallyEarnsByHowItsHomeStoodThen`, and two in `quarters/bounds_test.go`.
- **Cost.** About ten bytes for each change, and 16 changes at most for a home. Beyond that the oldest count as the lesser. Weights that were filed before the fix stay as they were.
