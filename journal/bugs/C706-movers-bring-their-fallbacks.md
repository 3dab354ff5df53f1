# C706: moved homes take a smaller region's fallbacks over 20%

Open.

- **Found by** a tester of the cluster and the reserve, on five real nodes at d134ffbf.
- **Symptom.** 200 homes were moved from a region of 200 kW to one of 40 kW, with the default `fallback_percent`. Its fallbacks were over 20% of its share for 33 s, and up to 28%, in two runs.
  With the movers off line, they stayed at 22 to 29% for all 87 s that were watched.
- **Cause.** `Shard.holdsNothing` looks only at a home's plans, and `adopt` counts its old fallback whether or not there is room. That shrinks only at the home's next check-in.
- **Marked test.** `shard.TestMoversKeepASmallerRegionsFallbacksWithinTheirLimit` shows it.
