# D3804: two kinds of processor forked the fleet group

- **Status.** Mended
- **Found by** a reviewer of the design, and shown by a tester on five nodes, two of them built with `GOAMD64=v3`.
- **Symptom.** One booking of FCR-N was audited as "2.003 MW hours" by some seats and "2.002" by others. The line is hashed into the state, so those seats were thrown away as diverged, again and again.
- **Cause.** Apply added up products of floats. Go may fuse a multiplication with an addition, and does on arm64.
- **Fix.** The sum is of integers. We then compiled all that the two state machines import for arm64, and read the listing for fused instructions. There were two more in reading a product's definition, and five lines in the division of pay, where nodes could have differed by a joule. Each now rounds its product first. `storm` and `balance` still fuse: only a leader runs them, and the log has what it decided.
- **Tests.** `fleet.TestNothingThatIsAppliedFusesFloats` reads that listing. `fleet.TestABookingsAuditLineIsExactAndHasEachResult` has the booking.
- **Cost.** The first test compiles for half a minute when nothing is cached. No arm64 machine has run the cluster.
