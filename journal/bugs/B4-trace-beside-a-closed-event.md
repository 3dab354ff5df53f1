# Trace that was posted beside a closed event was lost to it

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** After reopening, 400 kJ became 164. A closed revision's series could change too.
- **Cause.** The whole of a closed event's time was frozen, holes included, and a stay that outgrew it was thinned away as calm. Reopening did not look at the trace again.
- **Fix.** Closing freezes only what was measured. If there are holes or unmeasured silences, the revision keeps a copy of its trace, and they can still be filled. A stay that outgrows a closed event is kept, and reopening reviews it.
- **Tests.** `apiserver.TestAReopenedEventHasTheEndThatTheMeterPostedWhileItWasClosed` and `TestAReopenedEventHasTheStartThatWasImportedWhileItWasClosed`; `fleet.TestAReopenedEventHasBothEndsThatWerePostedWhileItWasClosed` and `TestAClosedRevisionKeepsItsTraceWhenAnEarlierRecordingIsPosted`. All failed before. `fleet.TestReopeningAStatementDoesNotWithdrawItsEvent` is a guard.
- **Run again.** Those are the review's cases.
- **Cost.** An event that is closed with a hole has its trace stored twice. The books gain a field.
- **Attacked.** On five real nodes with 600 homes. A silence of 20 s across the event's start is too short to be a hole, so closing froze it. An import was confirmed and dropped, and after reopening the dip of 30 s still lasted 21.
  That is mended (`fleet.TestAReopenedEventHasTheBriefSilencesThatWereFilledWhileItWasClosed`), and the same run then passed, with the closed series unchanged.
- **Attacked again.** The second fix, in 54c747b, was only read, by another tester. That found nothing.
