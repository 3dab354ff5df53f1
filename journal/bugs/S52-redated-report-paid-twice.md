# S52: a report that was dated again was paid in two events

- **Status.** Mended. Found by a tester of the fix of [S13](S13-what-a-stolen-node-leaves.md), whose page had it as a cost. It was shown by a test with five nodes and a real home in one process, and not on real processes.
- **Symptom.** A thief's time put a home's report in an earlier event, in which the home gave nothing. After the theft the home dated it again. Both events then paid it in full: 49,500 J each.
- **Cause.** Reports are looked up by date, so the reader of the wrong event never saw the new one.
- **Fix.** With the new report the shard stores a *withdrawal* under the old date: a part with no points. A reader drops the report that it names. The later date is believed, since only the home can sign it, and [only after a theft](S50-home-signs-a-saved-report-for-another-dip.md).
- **Tests.** `apiserver.TestAReportThatIsDatedAgainLeavesTheEventOfItsWrongDate` (long) and `device.TestAReportThatIsDatedAgainIsWithdrawnFromItsWrongDate` fail with the fix taken out.
- **Cost.** The archive and its exports have a new kind of record, which counts against the home's quota. What is left of the report is the receipt, which may have only its mean power. So a date that was under 10 s out is not withdrawn.
- **What is left.** A statement does not change until it is settled again, and a closed one must be reopened first.
- **Attacked.** Only by its author, by reading.
