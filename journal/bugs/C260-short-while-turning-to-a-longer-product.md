# A region is short while it turns to a longer product after a dip

- **Status.** Fixed: see [shrinking beside responses](../shrinking-beside-responses.md).
- **Found by** the test of [a change of product as loads come back](../products.md#a-change-of-product-as-loads-come-back), which first asked for 97% and then for 90%. A second reader put the 97% back.
- **Symptom.** A region of 1,200 homes halves its share and turns to `nordic-fcr-d-up-static`, 6 s after a dip. For some seconds it can deliver 93% of the new share. It has 97% again within the change's lease. No promise breaks.
- **Cause,** traced. The share went to the loads that would be restored last, and every other plan was cut to nothing. But some loads that are still off cannot last for the new product's 31 minutes, and hold room under its ceiling until they are restored. A turn to `nordic-ffr`, which lasts 30 s, fell to 95.6%, which is within the one device's rating that a region may lack.
- **Test.** `virtual.TestARegionIsNotShortAsItTurnsToALongerProductAfterADip`. Its one seed showed the bug under only two orders of eight, so it plays up to 16, and fails if any is short.
