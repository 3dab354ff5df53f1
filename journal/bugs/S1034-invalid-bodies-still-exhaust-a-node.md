# S1034: invalid bodies can still take a node out of memory

Fixed.

- **Found by** a tester of the fix to [S1031](S1031-one-invalid-body-exhausts-a-node.md), on five real nodes, at a03567bc.
- **Symptom.** A node's data was limited to 4 GB. It died of one preview of a contract, of 550 kB, in which a key of 300 kB held 20,000 unknown fields. With a short key the answer was 422. It also died of 24 posts at once, each of 500,000 empty samples. Both need a token, and bodies that are made on purpose.
- **Cause.** `briefFaults` shortens the list only after the library has built it, and each fault has its own copy of its location. `maxValues` bounds one body, at hundreds of megabytes, and a gate lets many in.
- **Fix.** A field's name may have 128 bytes. A node has at most 2²⁰ values of large bodies in hand, and more wait.
- **Tests.** `apiserver.TestLargeBodiesAreCheckedInTurnAndHoldUpNoSmallOne`, and a case of `TestABodyFullOfFaultsGetsABriefRefusal`.
- **Cost.** One more copy of each body. One with over 4,096 values can wait for others.
