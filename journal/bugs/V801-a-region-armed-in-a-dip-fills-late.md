# V801: a region that is armed again in a dip fills late

Fixed. `TestSellingSchedules/15` and `16` found it, and are kept.

A region was stood down while its homes responded, and armed again before their release. It held no share until that release, and took 6 to 10 s to fill.

The rollout counted the region's own responses as an excess that had to go before any share grew. So its share rose only by what they left free, a step at a time, or not at all.
A region now grows at once into what its own responses occupy, less any excess for which the contract has no room. Its responding homes have plans again before the release.

The tests are `TestARegionThatIsArmedAgainInADipHasItsReserveAtTheRelease` and `TestARegionGrowsAtOnceIntoItsOwnResponses`. A first try asked for some free room as well, and failed in 16.

The region still grows by steps during a change of product, or while an earlier and larger contract covers some responses. With several shards, it grows at once only as far as the one with the least responses.
