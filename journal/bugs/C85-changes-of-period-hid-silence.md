# C85: changes of the check-in period added up to hide a silent region

- **Status.** Mended.
- **Found by** a tester of the fix of C82, on real processes, at 4d88106.
- **Symptom.** The period went from 20 s to 2 s, and eight times back and forth. Then every home stopped, and no `region_silent` showed in the 90 s that were tried. After one change it took 14 s.
- **Cause.** [C82](C82-false-silence-after-a-shorter-period.md)'s fix put silence off at each shortening, and no lengthening took that back.
- **Fix.** A lengthening does.
- **Test.** `shard.TestChangesOfTheCheckInPeriodDoNotAddUpToHideSilence` fails without it.
- **Run again.** The same script on real processes: 13 s.
- **Cost.** None.
- **Attacked,** by reading only. No false silence was seen, and the delay after the last change is bounded. But a lengthening takes `heard` back only as far as now, and so forgets the silence that has passed.
  While the period keeps going back and forth, each round within about the longer timeout, a silent region stayed hidden.
- **The second fix.** The shard keeps the moment at which it would have been silent beside the time at which it last heard its homes, and changes no longer move that time. `shard.TestACheckInPeriodThatKeepsChangingHidesNoSilence` fails without it. A shard's snapshot has a new field.
- **The second fix was attacked** on real processes. The period went between 2 s and 20 s every 3 s after the homes had stopped: silence showed after 12 s, and stayed. A shard's leader that was killed just after a shortening raised no false one.
  A lengthening did, before this fix too: [C120](C120-false-silence-after-a-longer-period.md).
