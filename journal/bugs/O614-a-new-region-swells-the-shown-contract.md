# O614: a new region swells the contract that is shown

Open. No time yet.

- **Found by** a tester of the fix to [B400](B400-a-row-pinned-other-regions-products.md), which caused it. It is the rest of [O611](O611-one-product-was-copied-for-every-region.md).
- **Symptom.** A fleet of 40 regions had a week of blocks that each gave a product to every region, as all of `01cbffce`'s do. Once a region was added, `contract show` printed megabytes, and `contract set` had not read them after 20 s. What is sold stays right.
- **Cause.** Those blocks say nothing of the new region, and the API has no way to say "every region but". So `reserve.ContractOf` lists each other region's product. The YAML library goes over the whole file for each product that it reads.
- **What lost.** Showing the new region's standing product as an exception. To set that file again would pin it, which is B400.
- **Test.** `reserve.TestABlockIsShownAsBrieflyOnceARegionIsAdded` is expected to fail.
