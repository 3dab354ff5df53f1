# A suspension of the meter's machine passed for a step of its clock

- **Status.** Fixed. No real machine was suspended.
- **Found by** [reading](../fourth-reading.md).
- **Symptom.** After a suspension of 45 s, a dip that [the kernel's clock dated](B8-dip-with-a-refused-date.md) was 45 s early. A meter that fell asleep in one dip and woke ten minutes later in another made one event of them.
- **Cause.** A run counted by Go's monotonic clock, which stops in a suspension. The kernel's clock does not.
- **Fix.** A run counts by the kernel's clock, and so does each round trip to a node. A suspension is then a hole in the trace, like any other.
- **Tests.** `refmeter.TestTheMachinesClockDatesADipAfterASuspension` and `TestASuspensionDoesNotJoinTwoDips` failed before.
- **Not chosen.** To write down the kernel's clock again at each step. That mends only the first symptom, which was all that the reading had shown.
