# H2001: a schedule that arrived on the hour was refused

Fixed. A tester who sent schedules as an optimiser would found it.

The guide's schedule begins with a step that has no `from`, and goes on with one from a later time. If it arrived in that time's own second or after it, the first step was dated on arrival, and the whole schedule was refused:
"step 2 is from 12:26:19, which is not after step 1: give each moment once, in order". The sender had done just that. An optimiser that plans shortly before each quarter-hour would now and then have left the battery on its last schedule.

A first step with no `from` now means "until the next", and is simply over if the next is due. The test is `TestAFirstStepWithNoStartMayAlreadyBeOver`.
