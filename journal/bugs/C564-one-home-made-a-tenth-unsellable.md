# C564: one home could make a tenth of a region's offer unsellable

Fixed.

- **Found by** a tester of the fix of [C239](C239-relays-that-rise-together-in-a-cut.md), which caused it.
- **Symptom.** As one home's offer fell, `unsellable_w` leapt from nothing to a tenth of the region's, against promise 8. A sale was refused or taken by chance.
- **Cause.** The estimate's margin of 10% applied in full from the first watt that did not fit.
- **Fix.** The margin is at most what does not fit.
- **Test.** `shard.TestOneLoadMakesNoMoreUnsellableThanItsRating`, in which it leapt by 122 kW.
- **What is left.** Where nearly all loads draw just 94% of their ratings, the estimate is still steep, since each then only just fits or fails to.
