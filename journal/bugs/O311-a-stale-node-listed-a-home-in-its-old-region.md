# A node that had missed a move listed the home in its old region

Fixed.

- **The first case.** Fixed, if the node can reach the fleet group within a second.
- **Found by** the promise check's `grow` trial, with seed 794853930. A node had just resumed from a pause of 3 s. It listed nine homes as on their way, though they held plans from their new region.
- **Cause.** A list counts a home in its old region until the move has ended, and took that from the node's own fleet config.
- **Fix.** The whole list asks the new shard about any home that the old one has let go. A filtered list first catches up. (`apiserver.TestANodeThatMissedAMoveListsTheHomeInItsNewRegion`)
- **Cost.** One call to the fleet group's leader. While that group has none, a filtered list takes a second longer, and is then given by what the node knows. Refusing it would hide the roster in an outage.
- **Wrong guess.** Our first fix mended only filtered lists. Its reader saw that the call which had failed had no filter.
- **A second case.** A home that moved between two pages of a filtered list was on both, or on neither, since the cursor is a shard and a position. A tester of suspected faults showed that on real processes.
  A filtered list now has each home at the place of its enrolment, as the whole list does. The shard that serves it is first asked whether it matches (`apiserver.TestAHomeThatMovesBetweenTwoPagesIsListedOnce`).
  That costs one more call to each shard that has had a move.
- **A third case, which does not exist.** In the list of one region, a home from another is placed by its present shard. We wrote that a split could then list it twice, and built the remedy: such homes came last, in order of id, under a cursor of their own.
  Its test passed without it. A split moves no home, and `State.move` sends one that has been in a region back to the same shard, where it has its old position. So a home only ever has one place in a region's list.
  The remedy was taken out, and is kept as [a patch](../../experiments/variants/strangers-by-id.patch), for the day that homes move inside a region. The test stays (`apiserver.TestAHomeFromAnotherRegionIsListedOnceThoughItsRegionSplits`).
- **Attacked** on real nodes. Through seven rounds of random moves, revocations and erased names, paged lists with and without a region agreed with the whole list. No split was played, nor a shard that was away.
