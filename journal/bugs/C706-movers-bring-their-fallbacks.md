# C706: moved homes took a smaller region's fallbacks over 20%

Fixed.

- **Found by** a tester of the cluster and the reserve, on five real nodes at d134ffbf.
- **Symptom.** 200 homes were moved from a region of 200 kW to one of 40 kW, with the default `fallback_percent`. Its fallbacks were over 20% of its share for 33 s, and up to 28%, in two runs.
  With the movers off line, they stayed at 22 to 29% for all 87 s that were watched.
- **Cause.** `Shard.holdsNothing` looked only at a home's plans, and `adopt` counts its old fallback whether or not there is room.
- **Fix.** A home that leaves gives up its fallback with its share, and is released once it has confirmed both. Its new shard then gives it what there is room for.
- **Test.** `shard.TestMoversKeepASmallerRegionsFallbacksWithinTheirLimit` fails without the fix.
- **Run again.** The tester's script and its control never pass 10%.
- **Cost.** A mover has no fallback until its first check-in in its new region. One that has no share must now check in before it moves.
- **Not changed.** A home that cannot be reached, or takes no later fallback, keeps its last, as the promise allows. It is counted in its new region, and `fallbacks_too_large` warns.
  Holding it back would change nothing that it does, and a move to a region with no share yet would never end.
