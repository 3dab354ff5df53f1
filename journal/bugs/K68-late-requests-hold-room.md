# K68: requests that waited in a paused node hold room for ended responses

Open. No time yet.

- **Found by** a tester of suspected faults.
- **Symptom.** Two gateways were paused for 30 s in a dip, and the region was cut off. 150 s after the dip, 28 to 54 kW still held room, and the fleet had as little as 94.6%.
- **Cause,** as read. Requests that waited in a socket pass for new. `frozenInCalm` allows them 10 s, so `Ledger.retire` keeps their responses for the sustain time. [B440](B440-a-paused-gateway-makes-suspects.md) has the same cause.
- **Test.** `virtual.TestRequestsThatWaitedInAPausedNodeHoldNoRoom` is expected to fail.
