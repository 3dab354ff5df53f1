# B414: a region gets the pay factor of a dip in which it had sold nothing

Fixed.

- **Found by** a tester of the books.
- **Symptom.** One region failed a dip of `static`. Another sold and held `nordic-ffr` only later in that hour: 2,466 Wh, of which none was payable.
- **Cause.** `pay.performed` applied every event to every region, whatever its share then.
- **Fix.** A region has a factor for each product in an hour: the least of the events during which it had sold that product, or gave cover. See [the month's end](../months-end.md#each-sale-by-itself).
- **Tests.** `pay.TestARegionLosesNoPayForADipInWhichItHadSoldNothing` and `TestEachHourIsAPlainSumOfItsMinutes`.
- **Cost.** In an hour with two products, `payable_wh` can be more than the row's one `pay_factor` would give.
- **Attacked.** Only read, by another tester. That found nothing.
