# B1703: an event of a forgotten sale is left out of the pay for the product that was truly sold

Fixed: that hour's pay is unknown until the sale is declared.

- **Found by** [the plain sum](../plain-sum.md), seed 188.
- **Symptom.** A region turned from `static` to `droop` after a backup. Its homes answered a dip badly, and the backup was restored. Before the declaration, that hour had 196 Wh payable, with no caveat. After it, the hour had the true 96.
- **Cause.** The event's unknown factor was applied only to the assumed product, `static`. What the region held under `droop` later in the hour was paid without it.
- **Fix.** An event in a time whose sales are not known leaves the hour's other products with no factor, unless its own is 1.
- **Tests.** `pay.TestAnEventOfAForgottenSaleLeavesEveryProductsPayUndecided`. The model in `TestEachHourIsAPlainSumOfItsMinutes` had the same mistake.
