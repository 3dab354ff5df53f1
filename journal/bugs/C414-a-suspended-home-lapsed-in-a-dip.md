# C414: a home that was suspended in a dip kept its share, and then lapsed

Fixed.

- **Found by** a tester of the reserve, on real nodes.
- **Symptom.** Ten responding homes were suspended. They went on checking in, were granted nothing, and all lost their leases.
- **Cause.** `renewable` refused them, and that means no plan at all, though a responding home takes a plan of no watts.
- **Fix.** A suspension is [a bound of 0 W](C404-a-limit-reached-only-some-grants.md).
- **Tests.** `shard.TestALimitBoundsAHomesNextPlanWhateverItIsDoing`. `TestASuspendedDeviceGetsNoShareUntilItIsBroughtBack` had demanded the bug, and now demands that plan.
- **Cost.** None.
