# Two live meters erased every earlier run

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** After nine minutes of both, an open statement from the day before became `unplaced`.
- **Cause.** Each post began a run, only 1,024 are kept, and the oldest went first.
- **Fix.** The shortest run goes first, unless it is near an event and has lasted 5 s.
- **Tests.** `apiserver.TestASecondMeterLeavesEarlierEventsAsTheyWere`, which failed before.
- **Run again.** That test is the review's case.
- **Cost.** None. Refusing one of the meters was not chosen, since a thief could then shut the true one out.
- **Attacked.** By test. At first every run near an event was spared, so two meters in a dip of ten minutes still erased the earlier runs. That is mended (`settlement.TestTwoMetersInALongDipLeaveAnEarlierEventMeasured`).
- **Attacked again.** The second fix, in 54c747b, was only read, by another tester. That found nothing.
