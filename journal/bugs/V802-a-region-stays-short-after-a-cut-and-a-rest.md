# V802: a region stays short after a cut and a rest

Open in part, with a proof that running responses force the rest. `TestSellingSchedules/5` and `9` found it, and are kept. We traced only 9, which has two causes.

## A load that came to draw more: fixed

Under order 1 the north stood at 88%. A load's draw outgrew its plan of 3 kW, and it was given none, though a gap was open.
The planner took such a load for one with no share, so none of its rules for sparing the floor applied. That rule was older than counting loads at their ratings, when a raise needed room.
Its share now follows its draw, and it leaves only as any other load would. `shard.TestALoadThatComesToDrawMoreKeepsAShareWhileAGapIsOpen` tests that. It costs nothing that we could measure.

## Loads that are rerated while they are off: open

That is why the north stood at 88%. The cut and the rest had no part in it. In one run the operator halved the ratings of three loads that were responding with 16 kW, and the north had 72% until it restored them.

No fix exists. A load can shed only all that it draws, so it may have no plan under a lower rating. No server can end its response, which stays in the ceiling until the load is back (promise 5).
So the region's plans can reach only 105% less those responses. They did: the ceiling was full to the watt throughout. The shortfall is reported.

The checker allows for the responses of an earlier contract and of borrowers, and not for these. We left it so. A drawn schedule shows this only if several of the 12 rerated homes hold shares, and Selling/9 now passes orders 1 to 5 by that chance.
`TestARegionKeepsItsReserveThoughLoadsThatAreOffAreRerated` is marked.
