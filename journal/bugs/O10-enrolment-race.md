# An enrolment that lost a race partly took effect

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** Of two lists that had one name, the refused one still enrolled its other homes, was audited, and used up its key.
- **Cause.** Both passed the vetting before either reached its shard.
- **Fix.** The fleet group's leader lets one enrolment at a time have a name, from the vetting until the shards have answered. If a shard still refuses after that, as it may across a change of leader, the answer is no 4xx, and says that the enrolment is partly done.
- **Tests.** `apiserver.TestAnEnrolmentThatLosesARaceChangesNothing`, which failed before.
- **Run again.** That is the review's case.
- **Cost.** Enrolments that share a name wait for each other.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change. Nothing was found.
