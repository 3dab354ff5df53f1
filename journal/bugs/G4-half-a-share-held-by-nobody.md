# As its homes first arrived, half of a region's share was held by nobody for 25 s

- **Status.** Mended.
- **Found by** a run of `storm-kill` whose `waits_count` was false, with seed 836928. Its history was not kept. Of eight more runs at 9d69552d, the one with seed 908533 failed too. Both had half the usual CPU before the dip, which a long arming causes.
- **Symptom.** Every home held a plan, but the fleet stayed at 134 of 180 MW. The simulator gave up waiting, and began. The two regions of two shards could deliver 51% and 53%, and then gained 5% a second. The API reported that truly, and no promise was broken.
- **Cause.** A region's share is divided by what its shards' homes offer. It moves in steps of 2%, but what a shard could not fill was taken all at once.
  The fleet group's leader had one shard's summary from just after the first homes came, and the other's from just before. So it took the second one's whole part. That shard had meanwhile granted a few plans, and a part is given on only once its shard has come down. That took until those homes renewed.
  The history has no summaries, so this is inferred. The test below gave the same 50%, for 25 s, with a summary that was 0.1 s late.
- **Fix.** A shard's absent homes count as offering what its present ones do. If most are absent, its part moves only by the usual steps.
- **Tests.** `shard.TestARegionIsWholeOnceItsHomesHaveArrivedThoughOneShardIsHeardLate`. We also played it with 60 pairs of delays: summaries up to 2 s late, and one shard's homes up to 11 s behind. The least was 98.2%.
- **What lost.** Taking no more than the other shards could fill. That mends the case above, but 9 of the 60 pairs fell under 97%, and one to 78%.
- **Cost.** A shard that has lost most of its homes gives up its part in up to 50 steps, where it took one. Loans can cover for it meanwhile.
- **So that the next is not lost.** `experiments/row` keeps a run whose waits do not count, and `experiments/shortfall` prints its short regions.
