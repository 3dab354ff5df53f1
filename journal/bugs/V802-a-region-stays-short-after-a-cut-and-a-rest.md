# V802: a region stays short after a cut and a rest

Open, and no fix has been tried. `TestSellingSchedules/5` found it, and is kept. It is not marked: it showed under one order of three, and at a later commit not in eight plays of that one.

The north sells static FCR-D, and some of its loads' draw varies. It is cut off through a dip, a fifth of its homes' disks go back, and frequency rests at 49.925 Hz until a second dip. It then stays near 85% of its share for 30 s. That is reported.

It has not been traced. It may be [C563](C563-a-short-region-lends-nothing.md)'s cause, that loads count at their ratings.

A second reader played it under orders 1 to 7 at 4b474140, and it held under each. So it has no trace, and no small scenario.

Selling/9 is as short under order 1, at 88%, and was traced. From the second dip its ceiling is full: 6.2 kW are responses with no plan, and 4.4 kW are loads' headroom.
At 137.2 s a load's draw outgrows its plan of 3 kW, and it is given none (`outgrew`). The north is then 1,155 W beyond the promise for 0.2 s.
That rule is as it was at d134ffbf, whose checker fails this history too. That commit cannot play the schedule. We have not shown that Selling/5 has the same cause.
