# K60: a fast hand-over leaves a hole

- **Status.** Open
- **Found by** a review of the limits.
- **Symptom.** Cut off homes with 30% of the contract, under a lease of less than 60 s. Leases then end at over 4% of the contract a second, and the fleet is short for some seconds. It is reported.
- **Cause.** The room between the contract and its ceiling lets only so much be replaced at a time.
- **Proposed fix.** Spread the leases' ends further.
- **Test.** Marked as expected to fail: `shard.TestAFastHandOverLeavesNoHole`.
