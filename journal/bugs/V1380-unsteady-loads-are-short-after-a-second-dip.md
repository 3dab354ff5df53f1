# V1380: a static region of unsteady loads is short after a second dip

Open. No fix has been tried.

- **Found by** `TestSellingSchedules/9`, as the schedules were played for [C1180](C1180-a-tiny-droop-region-with-weak-batteries-is-short.md)'s fix. At a4bc42b7, which lacks that fix, it fails under order 3, and passes under the other six of orders 1 to 7.
- **Symptom.** The north, of 63 kW, was 2.2 to 4.0 kW further under 97% than the check allows, for 6 s from 3.5 s after a second dip's release.
- **Cause.** Not traced. Every load's draw is unsteady, so it may be of [V805](V805-refilling-an-emptied-region-is-late-or-short.md)'s kind.
- **Test.** The schedule is kept, and has no mark, since it passes under order 1. `scripts/replay TestSellingSchedules/9 3` shows it.
