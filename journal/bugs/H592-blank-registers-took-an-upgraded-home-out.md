# H592: blank registers took an upgraded home out

Fixed. A tester of [the fix to H400](H400-a-map-ignored-the-inverters-limits.md) found it with a mock. No release has it.

The inverter left two optional ratings of model 120 at zero, or in another run all of model 123. The release probed it and offered 5,000 W. The upgraded agent offered nothing, for good.

SunSpec has a special value for a register that is not implemented, and the driver knew only that. So it read a battery that was built for 0 W, or one that was off the grid.

A nameplate's zero is now no rating. A zero in `Conn` is a disconnection only once model 123 has been seen filled in, much as the 700 series' driver treats a blank status.
The test is `TestRegistersThatWereNeverFilledInAreNoLimit`, and the cost is about ten lines.

Zero is a true setting of `WMax` and of `ChaGriSet`, so those are still believed. An inverter that leaves `ChaGriSet` blank is offered for rises only as far as its panels can charge it.
