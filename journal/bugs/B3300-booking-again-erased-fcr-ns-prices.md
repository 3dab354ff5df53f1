# B3300, U3702, L3502: a booking of FCR-N lost its price

- **Status.** Mended
- **Found by** testers of the books, of an aggregator's day, and of the limits.
- **Symptoms.** The same megawatts were booked again with no price. FCR-D kept its prices, and FCR-N's were erased (B3300, U3702). A sale of exactly 33 priced rows was booked, and earned nothing (L3502).
- **Cause.** `bookRegion` always took the result's price, and checked the bound on lots before each addition, but not after the last.
- **Fix.** A sale that gives no price keeps the one that it had, if it is otherwise as it was. Bookings and declarations share that rule. The pooled price is checked, and one that is already in the books is paid however many lots it has.
- **Tests.** `contract.TestAContinuousSaleThatIsGivenAgainKeepsItsPriceUnlessItChanges` and `TestContinuousResultsThatAddUpToTooManyPricesAreRefused`.
- **Cost.** To remove a price, give `none`.
