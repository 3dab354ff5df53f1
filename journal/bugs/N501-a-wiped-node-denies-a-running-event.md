# N501: a wiped node answers from its empty replica

Fixed.

- **Found by** a tester of the core under load and faults.
- **Symptom.** In a dip it gave 200 with no event, nothing owed, no samples, and a false `meter_silent`.
- **Cause.** `Node.standing` looks only at the fleet config. The fleet server's four reads of its own replica did not ask whether that had caught up.
- **Fix.** They share `readNearest`, which asks the leader until the replica has all that was committed before it started.
- **Cost.** A node that has restarted into a cluster with no quorum shows no frequency, event or recorded alarm.
- **Test.** `apiserver.TestAWipedNodeAnswersNothingFromItsEmptyReplica` fails without the fix.
- **Attacked.** On real processes, with three of five nodes killed and then wiped. The survivors answered the routes that need no quorum as before, and a wiped node gave 503.
