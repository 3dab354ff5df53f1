# A swap of products in a dip loses half of the reserve

- **Status.** Open.
- **Found by** the promise check, on real processes, with 5,200 homes.
- **Symptom.** Two of three regions swap `static` and `droop` in the last second of a dip. Two seconds later the fleet can deliver 55% of its contract, and those regions 27% and 40% of their shares. Promise 5 holds.
- **Cause.** [Each region gains its product only as the other lets go](../swapping-products.md), and loads that are still off hold theirs for up to 45 s. In calm, homes keep their old plans meanwhile. But in a storm each must have a fresh plan, and an earlier product is never renewed.
- **Not tried.** Granting the old curve again with only what is left of its lease, which would be fresh and add nothing.
- **Test.** None is marked. The check's `upkeep` trial shows it, with seed 8802.
