# V805: refilling an emptied region is late, or leaves another short

The late refill is fixed, and the shortfall is open. `TestEmptyingSchedules/11` and `9` found them, and are kept. They have different causes.

In 11 the added region had no reserve 61 s after its share began. One of the homes that were leaving had a stuck sensor and no share. No home moves in a dip, and its claim of one was believed for 80 s. The operator's next move waited for that one.
A home that holds nothing now moves once others have seen 15 s of calm since its claim. `TestAHomeThatAloneClaimsADipDoesNotHoldUpAMove` tests that. One that is truly responding still waits for its sustain time.

In 9 the north is up to 275 W further under its share than the promise allows, for under a second. The move is not the cause. Its loads draw under their ratings, so a full ceiling holds only 96.5% of the share.
The planner then takes the share of a 7 kW load, to give its room to thriftier homes, which cannot have it sooner (`mustMakeWay`). No fix has been tried. To let the most wasteful load go first would spare this one, but any load that makes way deepens such a shortfall.

`TestARegionOfUnsteadyLoadsKeepsItsReserveAfterALongDip` is marked. It shows such a shortfall with no move and no fault. Not every run does, so it plays eight.

Growth/9 shows it under order 1. As the north splits, `mustMakeWay` takes a load's 6.9 kW, and the region is up to 846 W beyond the promise for 0.4 s.
The checker of d134ffbf fails this history too. That commit itself fails the schedule under order 5, by 1,258 W at 118.8 s.
