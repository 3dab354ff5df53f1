# H2002: a step of the wish just before a dip disarmed a slow battery for good

Fixed. A tester found it by playing [H2000](H2000-a-lag-behind-the-wish-is-reported-as-delivered.md) with a battery that ramps.

A battery that takes 1.5 s over its rating was told to go from charging at 4.4 kW to discharging at 1.9 kW, and a dip came within half a second. It had 9.3 kW to travel, and not the 3 kW of its share.
The agent judged its speed from the new baseline, found that it had not started within a second, and offered nothing until somebody ran the probe again. All of that time it had been moving the right way at its full speed.
Spot schedules step together, so one dip on the hour could have taken a fleet's slow batteries out.

The agent now times a response from when the battery has reached its baseline, for which it waits at most 3 s. One that has truly slowed is still caught, in that response or the next.
The test is `TestASlowBatteryWhoseWishStepsJustBeforeADip`.
