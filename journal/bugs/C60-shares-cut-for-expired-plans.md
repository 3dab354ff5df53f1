# Shares were cut to leave room for plans that had only expired

- **Status.** Mended.
- **Found by** the test of the fix of [C20](C20-cut-off-region-delays-a-change.md).
- **Symptom.** Droop turned static while a shrinking region was cut off, with no dip. The other region fell to 65% of its share for about half a second.
- **Cause.** An expired plan counts as a response for the second or two until calm is confirmed. The fleet group took that for an excess, and cut the static shares to leave room.
- **Fix.** On a quiet grid a shard waits for that evidence before it says that its plans fit (`Ledger.AboutToLeave`).
- **Test.** The case `static` of `virtual.TestABlockIsWholeWithinALeaseThoughAShrinkingRegionIsCutOff`. Its scenario fell short in four runs of four before, and in none of four after.
- **Cost.** If a dip begins just then, the step waits up to 4 s more. Within 50 s of a dip the grid is not yet quiet, and the cut is still made: that is the open part of [C24](C24-refill-waits-for-a-cut-off-region.md).
- **Attacked,** by reading only. The change can only put off a step, and only while evidence of a quiet grid is fresh, so it cannot add to the plans in force. Nothing was found.
