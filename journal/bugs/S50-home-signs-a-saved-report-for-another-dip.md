# S50: a thief had a home sign a saved report for another dip

- **Status.** Mended. Found by a tester of the fix of [S13](S13-what-a-stolen-node-leaves.md), by reading. It was shown by a test with five nodes and a real home in one process, and not on real processes.
- **Symptom.** A home answered one dip, and its report was saved with the true date. A stolen node then had it paid in full for a second dip too, in which it gave nothing: 49,500 J in each. The thief needs no seat and forges no signature.
- **Cause.** A reply with a new `epoch_mark` brings a home's receipts back, and each reply with a new era gives them another date. A report keeps six, so the true one is crowded out, and the home signs what is left.
  The shard took that for a report that had been dated again after a theft, and saved it anew.
- **Fix.** A home that dates a report again after a theft drops its other dates, and one whose dates were crowded out has five. So a report with five other dates is only a copy.
- **Test.** `apiserver.TestAThiefCannotHaveAHomeSignASavedReportForAnotherDip` (long), which failed before. `shard.TestOnlyACopyOrACheckpointRepeatsAReport` holds the rule.
- **Cost.** A misdated report that a home puts right stays misdated if five more eras pass before it is saved.
- **What is left.** A thief who tells the wrong time before a report is first saved still [misplaces it](S13-what-a-stolen-node-leaves.md#a-wrong-time-misplaces-saved-reports).
- **Attacked.** By another. By reading, no one thief can make a home drop the saved date with fewer than five others. By test, a second thief can: [S54](S54-second-thief-moves-a-saved-report.md). On real processes, only the drill for a stolen node was run, and it passed.
