# A slow sensor kept a response going

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** With readings 1.1 s apart, a battery discharged at 50 Hz for 15 minutes, and never reported.
- **Cause.** Each gap restarted the second of calm that a release needs, and each reading restarted the 10 s after which a blind device gives up.
- **Fix.** An activation ends early 11 s after its last filtered reading at or below 49.85 Hz. Rule 10 of the protocol says so. The JavaScript device already ended at the first gap.
- **Tests.** `agent.TestASlowSensorDoesNotKeepAResponseGoing`, which failed before.
- **Run again.** That is the review's case.
- **Cost.** One more sentence in the protocol.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change. Nothing was found.
