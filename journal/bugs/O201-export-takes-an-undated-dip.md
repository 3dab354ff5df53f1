# O201: an export took a missed dip whose reports had no date

- **Status.** Mended, in two steps.
- **Found by** a tester of the fix of [O168](O168-export-takes-a-dip-that-is-no-event.md), which left it.
- **Symptom.** On five real nodes, once. 300 homes were cut off, and rebooted before and after a dip that the meter missed. The export exited with 0, and once the recording was imported the event could never be settled. With no export first, all 300 reports were placed.
- **Cause.** Only dated reports told of a missed dip.
- **Fix.** One with no date counts too, as of the latest that it can have been.
- **Test.** `apiserver.TestAnExportKeepsTheUndatedReportsOfADipThatIsNoEventYet` fails without the fix.
- **Run again.** On real processes, once: the export exited with 1, and the event was then settled with 300 records.
- **Cost.** Many undated reports that came together and cannot be placed hold an export up until they are abandoned, though they may be false trips, or of one of several events. The time that the command names is then later than the dip.

## Homes that came back much later

- **Symptom.** In virtual time. If the homes came back later than the export's margin, the export passed the dip, and its event could not be settled.
- **Cause.** The export stopped short of the latest time that the reports could be of, and not the earliest.
- **Fix.** It also stops short of the first time at which enough homes' undated reports, which are in no event, can have been together. Each can be of any time since its home last heard the time, or was enrolled.
  The shards were already sending those reports, so no more is read.
- **Tests.** `apiserver.TestAnExportKeepsAMissedDipWhoseUndatedReportsCameMuchLater` was expected to fail, and passes with nothing but its mark changed.
  `TestAnExportNamesAllTheTimeOfAnUndatedDipAndPassesItOnceAbandoned` fails without the fix. `settlement.TestUndatedReportsTellOfADipFromWhenEnoughCanHaveBeenTogether` has the rule. This step was not played on real processes.
- **Cost.** Such reports hold an export up from earlier, and undated false trips of enough homes now count together if their times overlap at all.
  The time that the command names can be long, and to abandon it gives up every missed dip in it. Planning keeps one span for each such home.
- **Limits.** An export knows only of reports that have come. One that comes after its time was exported is past the retention period, whether it has a date or not.
  Dated reports and those of this rule were first counted apart, and [now count together](O168-export-takes-a-dip-that-is-no-event.md#the-rest).

The newest change here, made after 5a52152, has not been attacked. It was not run again on real processes.
