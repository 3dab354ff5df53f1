# Two live meters erased every earlier run

- **Status.** Mended.
- **Symptom.** After nine minutes of both, an open statement from the day before became `unplaced`.
- **Cause.** Each post began a run, only 1,024 are kept, and the oldest went first.
- **Fix.** The shortest run that is near no event goes first.
- **Tests.** `apiserver.TestASecondMeterLeavesEarlierEventsAsTheyWere`, which failed before.
- **Run again.** That test is the review's case.
- **Cost.** None. Refusing one of the meters was not chosen, since a thief could then shut the true one out.
