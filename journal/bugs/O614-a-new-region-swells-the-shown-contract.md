# O614: a new region swells the contract that is shown

Fixed.

- **Found by** a tester of the fix to [B400](B400-a-row-pinned-other-regions-products.md), which caused it. It is the rest of [O611](O611-one-product-was-copied-for-every-region.md).
- **Symptom.** A fleet of 40 regions had a week of blocks that each gave a product to every region, as all of `01cbffce`'s do. Once a region was added, `contract show` printed megabytes, and `contract set` had not read them after 20 s. What is sold stays right.
- **Cause.** There were two. Those blocks say nothing of the new region, and the API had no way to say "every region but", so `reserve.ContractOf` listed each other region's product.
  And the YAML library goes over the whole file for each value that has a reader of our own. We had blamed the products, but it was each block's two times.
- **Fix.** A block is shown with its usual `product`, and `except` for the regions that it says nothing of. `yamlfile.Check` rewrites times in a form that the library reads itself.
- **What lost.** To show the new region's standing product as a plain exception. To set that file again would pin it, which is B400. The API does show it, for clients that do not know `except`, and takes it out again.
- **Tests.** `reserve.TestABlockIsShownAsBrieflyOnceARegionIsAdded` and `cli.TestAWeekOfManyRegionsSalesIsReadQuickly`, which took 25 s and now takes 1. The first case was not played again on real nodes.
- **Cost.** Two more fields in the API. A product that under half of the regions sell is still listed for each.
- **Attacked.** Times with tags, quotes, merges and no zone were read as before, or refused.
