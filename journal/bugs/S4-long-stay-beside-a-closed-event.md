# A meter token could delete a closed event's samples

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** A stay of over a day that ended just before a closed event changed its series, and one more sample halted the fleet group.
- **Cause.** A stay is ended after a day by dropping 30 s of samples, which spared none. The next post then took the span of an empty trace.
- **Fix.** Frozen samples are never dropped, and an empty trace is allowed for.
- **Tests.** `apiserver.TestALongStayBesideAClosedEventChangesNothingAndHaltsNothing`, which failed before.
- **Run again.** That test is the review's case.
- **Cost.** None.
- **Attacked.** On five real nodes: a stay of over a day was imported up to 25 s before a closed event, and all five were killed and started. The series kept its bytes, and posts were still taken. The review's test passes.
