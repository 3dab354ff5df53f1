# S52: a report that was dated again was paid in two events

- **Status.** Mended. Found by a tester of the fix of [S13](S13-what-a-stolen-node-leaves.md), whose page had it as a cost. It was shown by a test with five nodes and a real home in one process, and not on real processes.
- **Symptom.** A thief's time put a home's report in an earlier event, in which the home gave nothing. After the theft the home dated it again. Both events then paid it in full: 49,500 J each.
- **Cause.** Reports are looked up by date, so the reader of the wrong event never saw the new one.
- **Fix.** With the new report the shard stores a *withdrawal* under the old date: a part with no points. A reader drops the report that it names. The later date is believed, since only the home can sign it, and [only after a theft](S50-home-signs-a-saved-report-for-another-dip.md).
- **Tests.** `apiserver.TestAReportThatIsDatedAgainLeavesTheEventOfItsWrongDate` (long) and `device.TestAReportThatIsDatedAgainIsWithdrawnFromItsWrongDate` fail with the fix taken out.
- **Cost.** The archive and its exports have a new kind of record, which counts against the home's quota. What is left of the report is the receipt, which may have only its mean power. So a date that was under 10 s out is not withdrawn.
- **What is left.** A statement does not change until it is settled again, and a closed one must be reopened first.
- **Attacked.** By another, who found [S53](S53-redated-report-in-two-closed-statements.md), [S54](S54-second-thief-moves-a-saved-report.md), [S55](S55-withdrawn-report-is-a-stray.md) and [S56](S56-home-withdraws-its-own-report.md). All are mended.
  - *By test,* a closed revision's records are the same bytes after a withdrawal.
  - *On real processes,* the drill for a stolen node passed with its checkers. No withdrawal was brought about there, but the four bugs showed on real nodes.
  - *By reading only:* in an archive's export a withdrawal is a row with the report's figures, as a part is, and only its last column tells them apart.
    One that does not fit the home's quota is left out in silence, but a theft renews the quota. The search for an imported event's reports ignores withdrawals.
