# C703: a cut-off shard's fallbacks are given out again by its sibling

Open.

- **Found by** a tester of the cluster and the reserve, on five real nodes at d134ffbf.
- **Symptom.** With `fallback_percent: 20`, the homes of one of a region's two shards lost their network. The region's fallbacks rose to 31% of its share, which never changed, and stayed there until the cut healed.
  The warning was raised. With the same homes and cut in one shard, they stayed under 20%.
- **Cause.** `Parts.towards` moves a silent shard's part once its plans have ended, but its homes keep their fallbacks. `Assignment.fallbackBudget` goes by each shard's own part alone.
