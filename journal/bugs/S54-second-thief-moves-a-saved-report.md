# S54: a second thief moved a true report for good

- **Status.** Mended. Found by a tester of the fix of [S52](S52-redated-report-paid-twice.md), by reading. Its test's home and operator were also played once against five real nodes: that failed before the fix, and passed after. Any thief's time, and the news of a theft, were put into the home by the test.
- **Symptom.** A report was saved with its true date. A second stolen node brought the news of the first, with a wrong time, so the true date was withdrawn. After that node was replaced too,
  the report stayed in the wrong event: 49,500 J there, and nothing in its own.
- **Cause.** The home sent the true date again, but the shard remembered having saved that, and took it for a copy.
- **Fix.** What the boot that made a report sends is compared only with the date that was saved last. Any other boot cannot date it again, so its word is still a copy.
- **Test.** `apiserver.TestASecondThiefCannotMoveASavedReportForGood` (long), which failed before.
- **What failed.** The first version took a new boot's first request for the old boot's, so an old disk brought back a thief's date. `TestAnOldDiskDoesNotBringBackAWithdrawnDate` failed with that.
- **Cost.** Each new date is stored, and counts against the home's quota. No format changes.
- **What is left.** By reading, a home that reboots between the two thefts keeps the second thief's date, since it can no longer date the report. That is [S13](S13-what-a-stolen-node-leaves.md#a-wrong-time-misplaces-saved-reports)'s open case, and has its test and its known issue.
- **Attacked,** by another, by reading only. A late request with the old date is refused by its number, so it cannot move the report back. One remote case lost a report: if the thief's date and the return to the true one were in the same log entry,
  the true date's withdrawal had the index of its new copy, and readers dropped both.
- **That is mended.** A report now moves only once in an entry. A second move is not called saved, so the home sends it again, about a second later. `shard.TestAReportThatIsMovedAndMovedBackInOneEntryKeepsItsDate` fails without that.
- **Attacked** again, by another, by reading and with a test of the shard's core, not on real processes. One report was sent five times, with each sequence of three dates, split into entries in every way, and once more if the last was not called saved.
  In all 3,888 cases a reader got it once, with the last date. Without the mend, 1,044 failed. Nothing was found.
