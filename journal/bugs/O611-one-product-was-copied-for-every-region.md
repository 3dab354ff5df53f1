# O611, O600: a block's one product was copied for every region

Fixed.

- **Found by** testers of the fix to [B400](B400-a-row-pinned-other-regions-products.md), which caused it. No release had it.
- **Symptom.** `01cbffce` booked a week of half hours, in 40 regions that sold a product of their own. At the switch the fleet config grew from 0.24 MB to 6.0 MB, and the audit entry of each change of contract from 128 kB to 400 kB. Both grew with the number of regions.
- **Cause.** A block names each region's product, and a product that is no preset is written out whole. So a converted block, or any block with one `product`, stored the definition once for each region.
- **Fix.** A schedule is stored with the product that most regions have in a block written once, beside the exceptions. The audit entry says "in every region but". In memory nothing changes, so a region that is added later still follows the standing contract.
  Format 2's blocks are a case of that layout, so their own reader has gone. The same config is now 0.25 MB.
- **Tests.** `contract.TestAProductThatMostRegionsSellIsStoredOnce` and `fleet.TestTheAuditLogNamesOnlyTheRegionsThatSellAnotherProductThanMost`.
- **Cost.** A short text can stand for many entries, so the reader bounds them.
- **What the first fix missed.** The API took a block's `product` from its first region. Where that was the exception it listed all the rest, so in 170 regions `contract show` printed 2.4 MB, which `contract set` had not read after two minutes.
  It now shows the usual product (`reserve.TestABlockIsShownWithTheProductThatMostRegionsSell`), but at first [not once a region was added](O614-a-new-region-swells-the-shown-contract.md).
  Even then a change of contract did not end in two minutes. `Schedule.At` now goes over every region, and `Config.TakenFrom` called it for each shard at each edge. It now does so once for each edge (`fleet.TestWhatAChangeTakesIsWorkedOutOnceForAllShards`).
