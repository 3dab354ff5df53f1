# B404: a static region loses its pay because another sells a timed product

Open. No time yet.

- **Found by** a tester of the books.
- **Symptom.** Frequency recovered through 49.85 Hz at 3 mHz a second. Beside `nordic-ffr` a sound static region got an error of 34%, and a pay factor of 0. Beside `static` the same response got 1.
- **Cause,** as read. `productOf` gives a latch no `Return`, since it returns after the event. But a timed product keeps the event open, so `Chart.Score` judges each home's noisy release.
- **Test.** `settlement.TestAStaticRegionIsPaidAlikeBesideATimedProduct` is expected to fail.
