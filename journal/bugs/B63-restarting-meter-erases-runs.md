# A meter that kept restarting in a dip erased an open event's run

- **Status.** Mended.
- **Found by** a tester, as a lead.
- **Symptom.** A meter read low, and restarted every ten seconds for three hours. An earlier event was then no longer `measured`, as in [B14](B14-second-meter-erases-runs.md).
- **Cause.** When all 1,024 runs were near events, the oldest went, however long it was and though its event was open.
- **Fix.** Runs whose events are all closed go first, and the shortest of each kind.
- **Test.** `settlement.TestAMeterThatKeepsRestartingInADipLeavesAnEarlierEventMeasured`, which failed before.
- **Run again.** That test is the first case.
- **Cost.** None. With 1,024 runs that all date open events, the shortest is still forgotten. That only widens dates.
- **Attacked,** only by reading and by its test. Nothing was found.
