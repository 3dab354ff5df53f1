# C1810: after two quick turns, a product passed 105% of its line

Fixed. It broke promise 5.

- **Found by** `TestProductSchedules/8810020`, under order 1, in a sweep of 240 new schedules.
- **Symptom.** The north turned from `nordic-fcr-d-up-static` to `nordic-ffr` in a dip, and then to `static`, as the south took up the first product. The fleet had 29,022 W of that in force at 49.73 Hz, where the limit was 28,665 W.
- **Cause.** A shard's leftovers are one sum for all earlier products. A home with curves of two counts there once, by its watts. So a load that was off by a shallow step of the first product, and held a plan of the second, lost its slope.
  The shard also lists each product's own leftovers, rightly, but the fleet group took the lesser of that and the sum. The sum *rose* by 1,364 W as the second product's plans ended, and the south had been given that room.
- **Fix.** The leftovers are at least those of each product (`Ledger.LargestLeftover`). That also keeps a borrower from returning a loan that such steps need.
- **Tests.** `ledger.TestAStepKeepsItsSlopeBesideAPlanOfAnotherEarlierProduct`. The schedule is kept.
