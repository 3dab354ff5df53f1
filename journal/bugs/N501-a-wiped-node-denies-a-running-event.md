# N501: a wiped node answers from its empty replica

Open. No time yet.

- **Found by** a tester of the core under load and faults.
- **Symptom.** In a dip it gave 200 with no event, nothing owed, no samples, and a false `meter_silent`.
- **Cause,** as read. `Node.standing` looks only at the fleet config. The fleet server's `Owing`, `Frequency` and `OpenAlarms` do not ask whether the replica has caught up.
- **Test.** `apiserver.TestAWipedNodeAnswersNothingFromItsEmptyReplica` is expected to fail.
