# V12: a schedule emptied a region that had a share

Fixed. A sweep of new seeds found that Growth/7300003 left a region with no reserve.

The schedule moved every home out of the added region, and then others in. Faults held the moves up until that region had its share, which nothing can hold with no homes.
The two moves now go in the other order, with the same numbers of homes, and every assertion stands. `TestEmptyingSchedules` draws the first order. The kept schedule 5200001 still empties its region, and 7300003 is kept too.

Attacked: a second reader agreed that the schedule was wrong. But the homes that arrive last can now be those that leave, and no drawn schedule empties a region.
So `TestARegionIsEmptiedAndFilledAgainAmidFaults` plays 7300003's moves in their first order, and sells the share after them.
