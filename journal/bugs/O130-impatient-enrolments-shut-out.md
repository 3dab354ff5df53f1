# O130: after a refused contract, a client that waited under 5 s could never enrol

- **Status.** Fixed. With [orders](../orders.md), no enrolment waits for a contract, and the fix below is deleted.
- **Found by** a tester of the fix of [O92](O92-refused-contract-took-fallbacks.md), which brought it in, on real processes with no fault.
- **Symptom.** A smaller contract got a 422. One enrolment was then tried ten times, each with a deadline of 4 s, and got ten 503s, in two runs of two. With no such contract it took 0.1 s.
- **Cause.** Each request counted its own 5 s before it made the contract's version lapse, so none got that far.
- **Fix.** The leader counts from the first enrolment that waited on that version.
- **Test.** `apiserver.TestARefusedContractDoesNotShutOutEnrolmentsThatWaitBriefly` fails without it, and passed 60 plays of 60.
- **Run again.** The second try succeeds, after 5.3 s in all, in two runs of two. O92's first case still holds, and its trial on slow disks went much as before.
- **Cost.** If an enrolment waited and was not sent again, the next smaller contract of the same version may be checked twice.
- **Attacked,** on real processes, and it held. The first case holds, and so does O92's. With tries of 0.5 to 4 s, the enrolment succeeded after 5.3 to 5.7 s, or at the second try if they were 7 s apart.
  A fleet leader that was killed or paused in the wait cost 5 s more, as the next counts anew. With syncs of 300 ms, tries of 1.5 to 4 s succeeded within 12 s.
  After a wait that had been given up, a valid smaller contract was raced against an enrolment eight times, three of them with such syncs, and was set each time.
  While another client sent refused contracts over and over, all nine enrolments succeeded, but in up to 16 s: a new limit can come before the enrolment's next look, which costs 5 s each time. Nothing bounded how often.

## A run of refused contracts

- **Fix.** When enrolments make a version lapse, the leader sets no new limit for a second.
- **Test.** `apiserver.TestARunOfRefusedContractsDoesNotShutOutAnEnrolment` fails without it. Its shard and fleet group are stand-ins.
- **Run again,** on five nodes in virtual time, with 25 refused contracts a second. One enrolment in 25 took 13.7 s without the fix, and none took over 9 s with it. That play fails too seldom to be kept as the test.
- **Cost.** A smaller contract can wait a second more, just after an enrolment has waited 5 s. On disks so slow that the enrolment needs over that second, it can still lose its turn.

## The audit log's line of a try that is given up

- **Symptom.** Each try that got a 503 while it waited had its own "enrolled" line in the audit log.
- **Cause.** The log and the roster are in different groups. The line is written first, so that no device is enrolled without one, and it said that the enrolment was done.
- **Fix.** That line now says "began to enrol". A second says "enrolled", once every shard has answered.
- **Test.** `apiserver.TestAnEnrolmentThatIsGivenUpIsNotAuditedAsDone` was expected to fail, and passes with nothing but its mark changed. Three tests that list or count the log's lines now demand both.
  The audit's registrar demands the first line for each confirmed enrolment, as it did, by its new words.
- **Cost.** One more commit and one more line for each enrolment of new devices. If a fault or a revocation loses the second line, the enrolment is confirmed all the same, up to 2 s later, and has only the first.

The newest change here, made after 5a52152, has not been attacked. It was not run again on real processes.
