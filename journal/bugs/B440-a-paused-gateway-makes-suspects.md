# B440: requests that waited in a paused node make honest homes suspects

Open. No time yet.

- **Found by** a tester of suspected faults, who traced `TestHandOverSchedules/1604330`.
- **Symptom.** Two gateways were paused as a dip ended, and the region was cut off. They went on once its share was lent. 8 to 10 honest homes were suspected of `false_response`, and over 20 kW of ended responses were back in the ceiling.
- **Cause,** as read. Requests that waited in a socket pass for new. `Ledger.hear` marks the first as false, and the shard excuses only one (`claimedBefore`). [K68](K68-late-requests-hold-room.md) has the same cause.
- **Test.** `virtual.TestRequestsThatWaitedInAPausedNodeMakeNoSuspects` is expected to fail.
