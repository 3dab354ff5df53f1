# C3410, C3411: a hand-over adds up other groups

- **Status.** Mended
- **Found by** a tester of the reserve, on real nodes.
- **Symptom.** Two regions are one bidding zone, and one is cut off. Another zone sells too. C3410: the fallbacks were 5.4% of the zone, a dip got 103.7%, and the pay factor was 0.8, with no warning. C3411: the region was 30% of its zone and 1.8% of the fleet, and the zone fell to 89% as its leases ended.
- **Cause.** Loans kept within a group, but the sums around them were older than groups. The room for fallbacks was spread over all who sold the product. Whether to get ready, how much to recall at once, and whether to stagger leases went by the whole fleet.
- **Fix.** A `handover.Market` is one product in one group. A node's totals, a shard's survey and spill, `handover.Staggered` and the warning `fallbacks_beside_plans` all go by it. Only a shard that awaits its share still looks at the whole fleet, since a change of contract waits for any region.
- **Tests.** `shard.TestAShardGetsReadyForAHandOverThatIsLargeOnlyInItsMarket` and `TestOnlyItsOwnMarketMakesWayForARegionsFallbacks`, `handover.TestARegionIsStaggeredByItsPartOfItsOwnMarket`, `shardserver.TestAShardIsToldOfEachMarketApart`, `reserve.TestFallbacksAreWeighedAgainstTheirOwnGroupsShares`.
- **Cost.** An entry of a shard that does not trade has a total for each market, of about 30 bytes, where it had one for each product. A small market's loans come back in smaller steps. A snapshot has one more flag.
