# C703: a cut-off shard's fallbacks are given out again by its sibling

Fixed.

- **Found by** a tester of the cluster and the reserve, on five real nodes at d134ffbf.
- **Symptom.** With `fallback_percent: 20`, the homes of one of a region's two shards lost their network. The region's fallbacks rose to 31% of its share, which never changed, and stayed there until the cut healed.
  The warning was raised. With the same homes and cut in one shard, they stayed under 20%.
- **Cause.** `Parts.towards` moves a silent shard's part once its plans have ended, but its homes keep their fallbacks. `Assignment.fallbackBudget` goes by each shard's own part alone.
- **Fix.** A division records the fallbacks of each shard that holds more than its new part allows. Its siblings' budgets are lower by the difference, until those have come down ([fallbacks.go](../../internal/core/fleet/fallbacks.go)). The record is in watts, so it holds under any later share.
- **Test.** `fleet.TestFallbacksThatAPartLeavesBehindAreNotGivenAgain` fails without the fix.
- **Run again.** The fallbacks stayed under 20 kW of 100, in the cut and after it. The control passes.
- **Cost.** A revision each time that such fallbacks fall by a tenth, and one more field in the fleet config.
- **Attacked.** It held with one shard of three cut off, but not with two: [C921](C921-two-cut-off-shards-overfill-the-fallbacks.md).
