# S12: a stolen node enrolled other equipment than was asked

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** It enrolled another rating, kind or key, answered with the credential that was asked for, and the client accepted that.
- **Cause.** The second node, which confirms each credential, was asked only for the terms that the cluster chose.
- **Fix.** `POST /v1/devices/terms` also gives what the roster holds of each device, and the client compares it with what it asked.
- **Test.** `apiserver.TestAStolenNodeCannotEnrolOtherEquipmentThanWasAsked` fails for all three with the fix taken out.
- **Run again.** The review's test passes.
- **Cost.** The answer is larger. The false device is refused by the client, and stays in the roster until it is revoked. A thief that leads the shard answers the second node too: that is a node that [lies inside Raft](../../docs/security.md#limits).
- **Attacked.** By the review's test, which passes, and on real processes for false alarms: an enrolment that is repeated is accepted, and one with another rating gets the true reason. Nothing was found.
