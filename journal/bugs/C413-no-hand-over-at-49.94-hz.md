# C413: no hand-over at 49.94 Hz

Open. The case that was found is fixed, and a narrower one is left.

A tester of the reserve cut a static region off, in a fleet that also sold FCR-D, while frequency sat at 49.94 Hz. No home responded. Three leases after the region's last, the fleet had 56% of its contract, with plenty to spare.

Homes judged calm only in the fleet's band, so plans that trigger at 49.8 Hz waited for 49.95 Hz. A shard now asks its homes about its own product's band: see [C408](C408-a-dead-plan-answered-a-second-crossing.md).
The tests are `TestCalmIsEvidenceOnlyOfTheBandInWhichItWasSeen` and `TestCalmIsStatedOfTheHighestBandThatHasIt`.

## What is left

A cut-off shard believes others only if they have over a quarter of the homes that are heard (promise 8). Shards that sell FCR-D poll only for its band. So where they have three quarters of the homes, a static shard still waits for 49.95 Hz. The shortfall is reported.
`TestASmallProductHasWordOfCalmBesideAShallowerOne` shows it. The takeover of a whole silent shard waits likewise, since the taker cannot know which agents that shard had.

Two cures were weighed, and not built. Leaving the FCR-D shards out of the count would let liars in a small shard vote a deep dip away. Letting their one poll take votes of the lower band would cost FCR-D its own evidence for 50 s after each dip.
The cure is a second poll in those shards, for which there was no time.
