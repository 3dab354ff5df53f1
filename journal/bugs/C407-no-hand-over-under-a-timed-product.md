# C407: no hand-over under a timed product

Fixed. A tester of the reserve cut off a region that sold `gb-static-ffr`. Frequency had never reached its trigger. Three leases after the region's last, the fleet had 70% of its contract.

A timed response outlasts its dip, so the ledger ignored calm until it had lasted for the whole endurance. It counted those 31 minutes from the shard's start, and again from any dip of the fleet's band.

Two things mend it. Calm is judged in [the product's own band](C408-a-dead-plan-answered-a-second-crossing.md), so a shallower dip does not break it.
And `neverCalled` frees a home that last said that it had no response, if the calm has been unbroken from before then until its plans expired. The first alone would have left the wait after every start and every true dip.

The calm now counts from its first evidence. Counting back by its stated length could reach past a dip, if the slow clock had missed a failover. That makes the long wait about 5 s longer.
The long wait still applies to a home that may have responded unheard.

The test is `TestATimedPlanLeavesTheCeilingIfNoDipCameSinceItsHomeWasHeard`.

Attacked, by reading: a gap that no clock bounds, as when all machines reboot, was taken to last for the lease or the sustain time. If both were under 50 s, calm seemed unbroken across it, and `neverCalled` could free a running response.
Such a gap now always breaks the calm. Only `TestCalmIsNotTakenForUnbrokenAcrossAGapOfUnknownLength` has shown it.
