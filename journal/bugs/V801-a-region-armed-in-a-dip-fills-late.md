# V801: a region that is armed again in a dip fills late

Fixed. `TestSellingSchedules/15` and `16` found it, and are kept.

A region was stood down while its homes responded, and armed again before their release. It held no share until that release, and took 6 to 10 s to fill.

The rollout counted the region's own responses as an excess that had to go before any share grew. So its share rose only by what they left free, a step at a time, or not at all.
A region now grows at once into what its own responses occupy, less any excess for which the contract has no room. Its responding homes have plans again before the release.

The tests are `TestARegionThatIsArmedAgainInADipHasItsReserveAtTheRelease` and `TestARegionGrowsAtOnceIntoItsOwnResponses`. A first try asked for some free room as well, and failed in 16.

## The rest of its kind

That left three cases, in which the region still grew by steps or not at all. `TestBlockSchedules/5100035` found the first, and is kept: the north was cut, turned and turned back within 1 s of a dip, and had 63% until the release.

| case | why it had been left out | now |
|---|---|---|
| A change of product is under way | The responses may be of another product | They take watts whatever their product, and growth into them takes no more. Where regions sell different products, only those of its own count |
| An earlier, larger contract covers some responses | Those have been given room once already | They are taken off, and the rest count |
| Only some of its shards responded | It grew at once only as far as the one with the least | The fleet group searches for the largest share whose parts need no more new room in all |

A region that is to have its share back also no longer waits for its own [spill](../tolerance.md).
