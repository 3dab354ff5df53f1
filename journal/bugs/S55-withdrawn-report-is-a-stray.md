# S55: a withdrawn report was listed as a stray

- **Status.** Mended. Found by a tester of the fix of [S52](S52-redated-report-paid-twice.md), by reading. Its test's home and operator were also played once against five real nodes: that failed before the fix, and passed after. Any thief's time, and the news of a theft, were put into the home by the test.
- **Symptom.** A report that was paid in its true event was also among the strays of its wrong date, if those were asked for over more than a day.
- **Cause.** A long period is read a page at a time, and that reader ignored withdrawals.
- **Fix.** It drops withdrawn reports, as the reader of a short period does.
- **Test.** `apiserver.TestAWithdrawnReportIsNoStray` (long), which failed before.
- **Cost.** None.
- **Attacked,** by another, by reading only. No harm was seen. Only a page that holds its whole stretch is used, so a report and its withdrawal are never on different pages.
