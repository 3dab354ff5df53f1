# B741: a fleet with two products cannot declare what it sold

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** Two regions sold `static` and `droop`, and both had a pay factor of 1 in a dip after the backup. After the restore its statement closed only with a declaration. Either product then gave both regions a factor of 0, and `static` also cut the droop region's `held_wh` from 1,282 to 453.
- **Cause.** A `fleet.Declaration` has one product and one total, so `Revision.parts` scores the fleet as one.
- **Fix.** A declaration can be a whole sale: `--region NAME=MW[:PRODUCT]`, or `shares_w` and `products`. It names every region or none. Parts, static times and pay go by it. In a fleet of one region, the total is that region's share.
- **Test.** `fleet.TestEventsAndPayGoByEachRegionsDeclaredSale` and `cli.TestASaleIsDeclaredByRegionOrByItsTotal`. On real processes the first case, declared by region, has a factor of 1.
- **Cost.** Format 3 stores the shares. `--mw` alone still says that the whole fleet sold one product.
