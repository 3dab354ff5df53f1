# A dip that the meter kept across a restart never ended

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** The meter was restarted in an outage, 40 s after a dip. The event stayed `running`, and could be closed only with `--accept-gap`.
- **Cause.** The disk, and a full backlog, kept only one calm sample after a dip. The cluster needs 5 s of calm to end an event.
- **Fix.** Both keep those 5 s, even if the dip itself has been posted.
- **Tests.** `refmeter.TestTheEndOfADipSurvivesAnOutageAndRestarts`, which failed before. `TestAFullBacklogGivesUpCalmFirst` counts the samples that are kept exactly, and now wants five more.
- **Run again.** With real nodes and the real meter the event is `unsettled`, and closes.
- **Cost.** Five more samples for each dip, and up to five more writes after it.
- **What failed.** A count of samples was tried first. It needed spare ones to be sure of 5 s, so the time is measured instead.
- **Attacked.** With real nodes and the real meter: the first case, and a slow recovery with a SIGKILL 7 s after the release. Both events closed, and were settled within 1.1%. The changed test has [a verdict](checker.md#b80s-test).
