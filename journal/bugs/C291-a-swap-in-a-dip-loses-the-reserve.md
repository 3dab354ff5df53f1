# A swap of products in a dip loses half of the reserve

- **Status.** Fixed. A region can still be short if the other's responses outlast the change's one lease, which is [C22](C22-growth-waits-for-responses.md).
- **Found by** the promise check, on real processes, with 5,200 homes.
- **Symptom.** Two of three regions swapped `static` and `droop` in the last second of a dip. Two seconds later the fleet could deliver 55% of its contract, and those regions 27% and 40% of their shares. Promise 5 held.
- **Cause.** Each region gains its product only as the other lets go, and loads that are still off hold theirs for up to 45 s. In calm, homes kept their old plans meanwhile. But in a storm each must have a fresh plan, and an earlier product was never renewed.
- **Fix.** [It is renewed](../swapping-products.md#renewing-the-earlier-product), until the end of the change's one lease.
- **Test.** `virtual.TestRegionsKeepTheirReserveThroughASwapAroundADip`. Without the fix its regions fall to between 0% and 45%.
