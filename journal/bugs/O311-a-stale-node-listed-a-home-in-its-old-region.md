# A node that had missed a move listed the home in its old region

Open. A home that moves between two pages of a filtered list is on both, or on neither, since the cursor is a shard and a position. A tester of suspected faults showed that on real processes. No time yet.
`apiserver.TestAHomeThatMovesBetweenTwoPagesIsListedOnce` is expected to fail.

- **The first case.** Fixed, if the node can reach the fleet group within a second.
- **Found by** the promise check's `grow` trial, with seed 794853930. A node had just resumed from a pause of 3 s. It listed nine homes as on their way, though they held plans from their new region.
- **Cause.** A list counts a home in its old region until the move has ended, and took that from the node's own fleet config.
- **Fix.** The whole list asks the new shard about any home that the old one has let go. A filtered list first catches up. (`apiserver.TestANodeThatMissedAMoveListsTheHomeInItsNewRegion`)
- **Cost.** One call to the fleet group's leader. While that group has none, a filtered list takes a second longer, and is then given by what the node knows. Refusing it would hide the roster in an outage.
- **Wrong guess.** Our first fix mended only filtered lists. Its reader saw that the call which had failed had no filter.
