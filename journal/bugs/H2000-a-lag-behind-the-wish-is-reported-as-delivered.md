# H2000: a shared battery's lag behind its wish was reported as delivered

Fixed. The shared battery's authors had noted it, and a tester who used the battery as an owner mended it.

A schedule steps from discharging at 4.8 kW to charging at 5 kW, and frequency crosses 49.9 Hz before the inverter has obeyed. The device had the new baseline and the old reading, and took the gap for its response.
One simulated home was settled for 3,628 J where it gave 1,592 J. Spot schedules all step on the quarter-hour, which is also when frequency is most disturbed, so the errors would not have cancelled.

**Neither checker saw it.** Both take the watts delivered from the simulator's physics, and the physics made the same subtraction. Its inverter now carries each command's baseline along with the command, and a baseline that has risen counts only once it has landed.

**The mend** is `battery.lag`. After a step against a side, that side's device is shown the draw as against the old baseline, until the battery has followed. That is when its reading has moved, and is no further from the new baseline than the response explains.
A battery that has not moved is waited for 1 s, and one that is still on its way for 3 s.

That first mend left a battery that ramps 4.6% too high. Its ramp to the new baseline ends early, at the command, and would have gone on without the response. If a reading was part of the way, the baseline now goes on at the fastest pace that was seen.
Against a twin that is given the wishes alone, twelve such cases are between 1.4% under and 1.5% over.

| option | why it lost |
|---|---|
| Wait for the probe's time | That time has 0.2 s of allowance, in which a real response would go unpaid: 2% of a dip of 10 s |
| Count no more than was asked for | The lag would still be paid at the full share, and a battery that overshoots would hide it |
| Take the step back when the dip comes | The command is already on its way, so the battery would swing twice, and the report would have a third baseline |

The mend then broke a piece of the measured week, `high/day2-16`: the fleet was scored on 11 W where it gave 22 W or more. A step of 25 W and a response of 31 W had landed together, and a change of 6 W passed for noise.
Noise is now a sixteenth of the step and not a quarter, and never over half the way to the command. `TestAResponseAboutAsLargeAsTheStepIsSeen` keeps that case.

Some of it stays unknown. A step the other way makes the response show late. If a response is just as large as the step, the reading does not move, and up to 1 s of it is unpaid.

The tests are `TestASlowBatteryWhoseWishStepsJustBeforeADip`, `TestALagBehindTheWishIsNotReportedAsDelivered`, which reported 6,000 J for 5,000 J without the mend, and the incident `step-before-a-dip` with its planted bug.
The plant was first missed twice: the dip came 5 s after the step, and then so little was sold that no home which stepped had a share.
