# V802: a region stays short after a cut and a rest

Open, and no fix has been tried. `TestSellingSchedules/5` found it, and is kept. It is not marked: it showed under one order of three, and at a later commit not in eight plays of that one.

The north sells static FCR-D, and some of its loads' draw varies. It is cut off through a dip, a fifth of its homes' disks go back, and frequency rests at 49.925 Hz until a second dip. It then stays near 85% of its share for 30 s. That is reported.

It has not been traced. It may be [C563](C563-a-short-region-lends-nothing.md)'s cause, that loads count at their ratings.

A second reader played it under orders 1 to 7 at 4b474140, and it held under each. So it has no trace, and no small scenario.
At b302255f, Selling/9 is as short under order 1, at 88%. Its ceiling is full: 6.2 kW are responses with no plan, probably of loads that outgrew theirs, and 4.4 kW are loads' headroom.
