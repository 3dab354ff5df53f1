# H438: old agents voted a shallow dip away

Fixed. A tester of the homes' clients founded a cluster with FCR-D, joined ten agents of the first release, and held frequency at 49.86 Hz. A responding home was cut off, its share went to another, and the fleet gave 204%. With no cut, the honest home was named a suspect.

A shard believed every vote for calm unless a *widening* had moved the band. Those agents watch 49.8 Hz whatever their credential says, and so does the JavaScript device.
A vote now counts only in the band in which its device has surely looked, and not at all if that device looks at the other side of nominal. [C408](C408-a-dead-plan-answered-a-second-crossing.md) has the design and the cost.

The test is `TestCalmIsEvidenceOnlyOfTheBandInWhichItWasSeen`.
