# C921: with homes of two shards cut off, a third was given their fallbacks

Fixed.

- **Found by** a tester of [C703](C703-a-cut-off-shards-fallbacks-are-given-again.md)'s fix, on five real nodes.
- **Symptom.** A region of 300 kW had three shards, and `fallback_percent: 20`. All homes of the first lost their network, and most of the second's. Its fallbacks rose to 66.8 kW, or 22%, and stayed there, in two runs of two. The warning was raised. With only the first's cut off, they came to 58.5 kW.
- **Cause.** The first shard's siblings were to make room for its fallbacks, each in proportion. The second could not, yet `strandedAfter` left it out, since it was within the budget that it had before that cut.
- **Fix.** `Stranded.leave` lowers all budgets until their sum has room for every shard that is over its lowered one. Both the record and the budgets come from it.
- **Test.** `fleet.TestFallbacksThatAShardCannotGiveUpAreNotGivenAgain` has 65.7 kW of 60 without the fix.
- **Run again.** The fallbacks came to 59.9 kW. C703's own case still passes.
- **Cost.** A stranded shard's homes that are still in touch get smaller fallbacks too, until the cut heals.
