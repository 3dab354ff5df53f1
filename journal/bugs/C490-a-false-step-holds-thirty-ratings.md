# C490: under droop, one false response can hold thirty times its rating

Open.

- **Found by** the author of the last fix of [C264](C264-a-false-response-counted-only-at-the-foot.md), whose cost it is.
- **Symptom.** A load's sensor sticks while it has the line's first step. Its shard's share then falls from 1,125 kW to 56 kW. The change does not end while that response lasts, and any shortfall is reported. A cut-off region would likewise keep that much from being lent.
- **Cause.** At its first step the line allows a thirtieth of the budget. So to keep promise 5, a shard keeps thirty times that step, and only its loads can fill that.
- **Test.** `shard.TestOneFalseStepDoesNotHoldUpAShareOfUnderThirtyRatings` is expected to fail.
- **What was tried.** Counting the step deeper than it is keeps promise 8, and is C264. Other shards' loads could make way, if a summary told them of the step. That was not built, and cannot help a fleet that has no other loads.
- **What has been mended.** A liar could hold it for good. A flattened step now counts at its level only for the sustain time and the return window, by when even a faulty sensor's response has ended (`TestAFalseStepIsBelievedOnlyAsLongAsAResponseCanLast`).
- **What the rest needs.** A summary alone is not enough. The shard may let go only once another has made way, and that one must go on doing so through its own changes, loans and losses. That is a fifth way to move budget, with accounts of its own.
