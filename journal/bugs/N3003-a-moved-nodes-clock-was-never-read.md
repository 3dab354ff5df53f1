# N3003, N3005: the meter and the authority did not reach a node that had moved

- **Status.** Mended
- **Found by** a tester, on real processes.
- **Symptom.** N3003: every report that a moved node saved as a leader was `unplaced`, and the pay factor was 0. N3005: after two nodes had swapped addresses, the authority could neither revoke nor drain, since the certificate was for the other address.
- **Cause.** The meter learns of nodes from `/v1/clock`, which gave only their first addresses. And a client tried a node's new address only if nothing took a connection at the old one.
- **Fix.** `/v1/clock` has `moved`, which the meter's reader follows. The client tries the new address after any failure at the old, the handshake's too. The certificate is checked against the first address, as before.
- **Tests.** `virtual.TestTheMeterReadsTheClocksOfNodesThatHaveMoved` and `TestTheAuthorityReachesNodesThatHaveSwappedAddresses`.
- **Cost.** The meter must be upgraded too. If the old address drops packets, the first reading comes about two seconds late.
