# A home that was blind between two dips had no pay for the second

- **Status.** Fixed by 0061c0bd, which pays in full a response that ran on into the next event. The rest of this page is from before that.
- **Found by** a tester, on five real nodes with the unchanged programs, at 5a52152, and real agents.
- **Symptom.** Dips of 10 s and 40 s came 7 s apart, and four homes had no readings between. Each made one report of 58 s. Of 290 kJ that one saved, 230 were in no statement. Four homes with no pause were settled rightly.
- **Cause.** `Revision.carries` takes a report into a later event only if the trace says that a sound sensor may not have released. A blind one has not released either.
- **Test.** `TestAResponseThatRanThroughTwoEventsIsInBoth` was expected to fail.
- **To try.** Carry any report that is placed in an earlier event and outlasts this one's crossing.
