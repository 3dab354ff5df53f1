# K3010, R4011: a power cut loses some of a tally, and a hung disk is not named

- **Status.** Open
- **Found by** a review of the journal, and a tester with real agents of 0.3.0 (R4011, twice).
- **Symptom.** K3010: cut a home's power under FCR-N. Up to 26 s of its tally are lost. R4011: hang the agent's disk. The device goes to its fallback, and the owner's page has no note of why.
- **Cause.** The tally is written only so often, to spare the flash. `agent.keepWriting` sets `diskFault` only when a write returns.
- **Proposed fix.** Note a write that is overdue. K3010's cure is more wear.
- **Test.** Marked as expected to fail: `agent.TestAPowerCutLosesLittleOfATally` (K3010), `agent.TestTheOwnerIsToldOfADiskThatHangs` (R4011).
