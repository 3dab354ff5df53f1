# O201: an export took a missed dip whose reports had no date

- **Status.** Mended if the homes come back within the export's margin, which is 26 hours unless the retention period is shorter. **Open** if they come later.
- **Found by** a tester of the fix of [O168](O168-export-takes-a-dip-that-is-no-event.md), which left it.
- **Symptom.** On five real nodes, once. 300 homes were cut off, and rebooted before and after a dip that the meter missed. The export exited with 0, and once the recording was imported the event could never be settled. With no export first, all 300 reports were placed.
- **Cause.** Only dated reports told of a missed dip.
- **Fix.** One with no date counts too, as of the latest that it can have been.
- **Test.** `apiserver.TestAnExportKeepsTheUndatedReportsOfADipThatIsNoEventYet` fails without the fix.
- **Run again.** On real processes, once: the export exited with 1, and the event was then settled with 300 records.
- **Cost.** Many undated reports that came together and cannot be placed hold an export up until they are abandoned, though they may be false trips, or of one of several events. The time that the command names is then later than the dip.
- **What is left.** The export stops short of the latest time, not the earliest. `apiserver.TestAnExportKeepsAMissedDipWhoseUndatedReportsCameMuchLater` is expected to fail.
  No fix was tried, for lack of time: the plan would have to read all later reports too, and the earliest time can be unknown.
- **Attacked.** Not yet.
