# K68: requests that waited in a paused node held room for ended responses

Fixed.

- **Found by** a tester of suspected faults.
- **Symptom.** Two gateways were paused for 30 s in a dip, and the region was cut off. 150 s after the dip, 28 to 54 kW still held room, and the fleet had as little as 94.6%.
- **Cause.** Requests that waited in a socket passed for new. `frozenInCalm` allows them 10 s, so `Ledger.retire` kept their responses for the sustain time.
- **Fix.** That of [B440](B440-a-paused-gateway-makes-suspects.md), which also says what it does not cover.
- **Test.** `virtual.TestRequestsThatWaitedInAPausedNodeHoldNoRoom`.
- **Attacked** with B440. [B1451](B1451-late-requests-with-no-lease-left.md) is left.
