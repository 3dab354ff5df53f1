# H431: FFR stayed disarmed while frequency was under 49.95 Hz

Fixed. A tester of the homes' clients sold `nordic-ffr` with FCR-D merely allowed, and let frequency rest at 49.93 Hz after a dip. Two minutes later 0 W was armed, and a dip to 49.5 Hz got nothing.

The activation had had its one response, so the home offered nothing until the fleet's release. The protocol said so, and was wrong.
A timed response is now released once it has run its time and frequency is over its own release. [C408](C408-a-dead-plan-answered-a-second-crossing.md) has the design, the tests and the cost.
