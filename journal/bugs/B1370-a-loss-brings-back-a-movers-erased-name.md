# B1370: a loss in a mover's old shard brings back its erased name

Fixed.

- **Found by** a reader of the code, and shown by a test of the shard. It was not played on real nodes.
- **Symptom.** A home was moved, revoked and forgotten. Its old shard lost that time, and kept the name for good. Statements take a mover's name from its first shard.
- **Cause.** The orders are repeated at once, but the shard cannot release the home again until its plan has ended. It erased only the names of homes that it no longer served.
- **Fix.** It also erases that of a home which is leaving. The fleet group gives the order only for a home that is revoked.
- **Test.** `shard.TestANameIsErasedInAShardThatHasForgottenItsHomesLeaving`.
- **Cost.** None. If the fleet group no longer has the move's orders, forgetting the home again does not reach that shard.
- **Attacked** by reading. On real nodes, forgetting a home that was not revoked was refused.
