# S53: a report that was dated again was paid in two closed statements

- **Status.** Mended. Found by a tester of the fix of [S52](S52-redated-report-paid-twice.md), by reading. Its test's home and operator were also played once against five real nodes: that failed before the fix, and passed after. Any thief's time, and the news of a theft, were put into the home by the test.
- **Symptom.** A thief's time put a report in the wrong event, which was closed. The home dated it again, and the right event was closed too, with no refusal. Both paid it.
- **Cause.** The check that nothing is paid twice looks only at closed statements that could hold a report by its date. It saw only the new date.
- **Fix.** A withdrawal is in the same block as the new date, so a reader now gets it whatever its own date. The check looks at both dates, and refuses to close until the wrong event is reopened.
- **Test.** `apiserver.TestAReportThatIsDatedAgainIsNotClosedInTwoEvents` (long), which failed before.
- **Cost.** An extract has a few more records after a theft. No format changes.
- **Attacked,** by another, by reading only. No harm was seen. A withdrawal of another date drops no report, since it names one by its date. It can only make the check read one more closed statement, and a refusal still needs a report that both pay.
