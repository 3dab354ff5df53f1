# One bad answer from a node blinded the meter

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** After a stolen node had once answered `GET /v1/clock` with a malformed name, no later dip became an event.
- **Cause.** The meter posted whatever it was told. The cluster refuses a whole post for one bad trip, and the meter keeps a trip until a post is taken.
- **Fix.** A reading that the cluster would refuse makes no trip. One answer can also name at most 256 nodes to read.
- **Tests.** `client.TestOnlyAReadingThatTheClusterWouldTakeMakesATrip` and `TestOneAnswerNamesOnlySoManyNodes`, which failed before.
- **Run again.** In the review's case, with five nodes and a real meter, the dip is an event.
- **Cost.** None.
- **Attacked.** A tester of this fix ran the review's case again, and then had a stolen identity answer on 256 ports, each naming 256 more. A real meter grew from 17 to 93 MB, and for seconds on end read no node's clock.
  Now only the first three nodes that answer may name others, the longest known first, and the same meter stays at 33 MB and logs no failure. `client.TestTheNodesThatAnswersNameDoNotMultiply` failed before.
  Not tried: a thief's many clocks crowding true trips out of the 1,000 that wait in an outage.
- **Attacked again.** A tester of the second fix only read it, and ran its tests. Nothing was found.
