# K18: a clock that is out by the time between two like dips pays reports in the wrong one

Fixed, wherever the homes' other reports can show it. Elsewhere the statement says which clock it trusted (`apiserver.TestAStatementOfAnImportSaysWhichClockItTrusted`).

- **Found by** reading the manual, which admitted it.
- **Symptom.** A recording had two like dips a minute apart, and was a minute out. The second event paid the reports of the first, and could be closed.
- **Cause.** Only an event with missing or unfitting reports doubted its clock.
- **Fix.** A wrong clock moves all of a home's reports alike. So an event that the live meter did not see also reads the reports around it, and tries each offset that would make another of them its own ([twins.go](../../internal/core/settlement/twins.go)).
  An offset scores one for each report that then fits an imported dip, and loses one for each that the event's own stretch of the trace denies. If another offset beats the trusted one for most homes that were heard, their records are `unplaced`.
  The other homes' are too, but only if the doubters are most of the shard, so that a few liars cost no honest home its pay.
- **Tests.** `apiserver.TestARecordingThatIsOutByTheTimeBetweenLikeDipsPlacesNoReport` and four cases of `settlement.TestAClockThatIsOutByTheTimeBetweenLikeDipsPaysNoReportInTheOther` fail without it. The other six guard sound clocks.
- **Cost.** A draft of such an event reads the reports of up to twelve more, without their long parts. That was not timed. The cut stores the outcome, so reading a revision costs no more. An event that the live meter saw costs nothing.
- **What no fix can show.** If both offsets fit equally, as when a recording holds only one of two like dips and no calm at the other, a right clock and a wrong one leave the same data. The statement's `clock` says what it trusted.
- **Limits.** It looks over six events each way, and at most 26 hours, and only at well-dated reports of whole dips.
- **Attacked** after the last fix, by another, on real processes. That found [B875](B875-a-gap-unplaced-a-true-recording.md), which is fixed.
