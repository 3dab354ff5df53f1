# K62: an offline home held its share once FCR-D was allowed

Fixed. It was a known issue, which a tester then showed with eight agents of the first release that sold static. 140 s after one went offline, under a lease of 12 s, 10,750 W of 15,000 were armed.

After the widening their votes were ignored, though they see every dip that static answers. A shard now needs evidence only of its own homes' band: see [C408](C408-a-dead-plan-answered-a-second-crossing.md).
A silent home's share of FCR-D itself still needs homes that can see such dips, since nothing else can show that it is not responding.

The test is `TestCalmIsEvidenceOnlyOfTheBandInWhichItWasSeen`.
