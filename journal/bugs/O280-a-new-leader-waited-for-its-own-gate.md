# O280: a new leader's enrolments waited for each other

- **Status.** Fixed.
- **Found by** [the promise check](../promise-check/growth-and-products.md), once: on busy cores, enrolments took 20 to 30 s each for 75 s after a site returned.
- **Cause.** A node works on eight enrolments at once, and relays each to the fleet group's leader. The leader had relayed ones pass the same gate as its own.
  If a node was elected while eight of its own were being relayed, they were relayed to itself, and waited for the places that they held. So did every other node's, until the timeout of 30 s.
- **Fix.** Relayed enrolments have a gate of their own.
- **Test.** `apiserver.TestEnrolmentsThatWaitForALeaderEndSoonAfterThereIsOne`. Its 40 enrolments took 30 s, and some failed.
- **What is not shown.** That run's record was not kept. It had a backlog and changes of leader, and its times fit, but we cannot say that it had no other cause.
- **Wrong guesses.** The wait of 20 s for a region's new shard, and the rate limit on tokens. Neither applies to a few devices in a region that has its shards.
