# V805: refilling an emptied region is late, or leaves another short

Open, and no fix has been tried. `TestEmptyingSchedules/9` and `11` found it, and are kept and marked. Neither had shown it at a slightly earlier commit.

- In 11 the added region has no reserve 61 s after its share began. That may be [V12](V12-a-schedule-emptied-a-region-with-a-share.md) again, in which moves that wait for responses leave it empty.
- In 9 the north, which gives the added region 40 homes, is 275 W further under its share than the promise allows. That is reported.

Neither has been traced.
