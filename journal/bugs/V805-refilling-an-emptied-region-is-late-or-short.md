# V805: refilling an emptied region is late, or leaves another short

Open, and no fix has been tried. `TestEmptyingSchedules/9` and `11` found it, and are kept and marked. Neither had shown it at a slightly earlier commit.

- In 11 the added region has no reserve 61 s after its share began. That is at 87 s. Its homes took from 31 to 92 s to leave, and the others had come by 104 s, as in [V12](V12-a-schedule-emptied-a-region-with-a-share.md).
- In 9 the north is 275 W further under its share than the promise allows, while an earlier move of 21 of its homes is held up. That is reported.

What held those moves up has not been traced.
