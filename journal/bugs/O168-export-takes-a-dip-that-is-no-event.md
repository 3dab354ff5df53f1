# O168: an export took the reports of a dip that was no event yet

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes.
- **Symptom.** The meter missed a dip, so its 299 reports were strays. Once they were past the retention period, an export took them, with no word. The recording was then imported, and the event could never be settled.
- **Cause.** Only an open event held an export up.
- **Fix.** The plan of an export reads the dated reports that are in no event. If three homes, and one in a thousand, have one within a minute or two, it stops as far short of them as of an open event.
  The command exits with 1, and names the dip and both ways on: import its recording, or `--abandon-until`. Fewer homes are taken for false trips, and hold up nothing.
- **Tests.** `apiserver.TestAnExportKeepsTheReportsOfADipThatIsNoEventYet` was expected to fail, and passes unchanged. `TestOneHomesFalseTripsHoldUpNoExport` and `settlement.TestOnlyManyHomesTogetherTellOfAMissedDip` guard the other side.
  `TestAStatementMadeJustAfterAnExportStaysReadable` needs such a dip to be exported, so it now abandons it. Its timing and its demands are as they were.
- **Run again.** On five real nodes, the export exited with 1 and named the dip of 300 homes. The recording was then imported, and the event was settled with all 300 records.
- **Cost.** Planning reads the reports once more, may take ten minutes, and takes its turn among exports. That was not measured with a large fleet. It fails if most homes' reports cannot be dated, until a clock is linked or that time is abandoned.
  A dip that fewer homes reported cannot be told from false trips, and is exported. The API has a new parameter and a new field.
- **Attacked.** On five real nodes, with two missed dips around a closed event: the export stopped short of them, and each was settled with 300 records once its recording was imported.
  `--abandon-until` was not run. The message named only one dip: [O181](O181-two-missed-dips-named-as-one.md).
  A second tester, on five real nodes, once each: `--abandon-until` let the export pass two dips 30 s apart. With a second dip 155 s later it stopped short of that, which was then settled with 300 records. An abandonment is not remembered, so give it again until the dip is exported.
  The export also stopped after the homes or all nodes had restarted, and with no clock linked. Eleven exports past three closed events told of no dip. With 10,000 homes and one dip the command took 0.3 s.
  A dip whose reports had no date was still exported: [O201](O201-export-takes-an-undated-dip.md).

## The rest

A tester who tried the suspected bugs had both homes of a fleet of two report a missed dip, and the export took it. Three things were left, and are fixed.

| left | now | test |
|---|---|---|
| Three witnesses were demanded of a fleet that had fewer | Half of the fleet is always enough | `TestOnlyManyHomesTogetherTellOfAMissedDip` |
| Dated and undated reports were counted apart | An undated one counts towards any dated dip that it can be of | `TestDatedAndUndatedReportsTellOfADipTogether` |
| Only planning looked. A plan that was edited, or that was made before the reports came, was carried out | The look is made again just before the deletion. The plan carries `abandon_until` for that | `TestAPlanThatWouldTakeAMissedDipDeletesNothing` |

It costs one more reading of the reports. Stopping for every single report was rejected: one faulty sensor would then hold up every export, against promise 8. Those reports are still in the exported file.
