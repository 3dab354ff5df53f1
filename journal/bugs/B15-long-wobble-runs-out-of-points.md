# A long wobble was scored on the wrong power

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** With `sustain: 30m`, the scored power was wrong from 23 minutes on.
- **Cause.** A report spent its 8,192 points at up to 64 in 10 s, and the last 64 had to cover all the rest.
- **Fix.** A stretch of 64 points now covers at least its share of the time that the response has left. Up to 21 minutes nothing changes. Rule 18 and the JavaScript device follow.
- **Tests.** `device.TestAWobbleKeepsItsShapeToTheEndOfALongSustainTime`, for 30 minutes, one hour and four. Its last minute was out by 257 to 354 W on average, and now is by 2, 9 and 15 W.
- **Run again.** The review's wobble of 29 minutes keeps every promise, in virtual time. Longer ones were not played with a cluster.
- **Cost.** With a long sustain time a busy report is coarser from its start: at four hours, 64 points for 112 s.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change. Nothing was found.
