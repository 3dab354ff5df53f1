# P3600, P3601: a stuck meter emptied the battery, and a slow one made it swing

- **Status.** Mended

A tester found both by playing faults that users of meter dongles have reported.
With a meter that stuck but went on answering, self-consumption climbed to 4,450 W in a house of 1,000 W, and passed the export limit for 48 s of 60.
With a new figure every 10 s, one step of 800 W set the site swinging between −2,700 and 5,975 W.

**Cause.** The house's draw is the meter's figure less the battery's. An old figure less a new draw puts the battery's own step down to the house.

**Fix.** No reading reaches self-consumption or a limit until it shows the agent's last step. [The design](../site-meter.md) has the rule, the options that lost, and what it cannot see.

The tests are `TestAMeterThatSticksIsNotBelieved` and `TestASlowMeterIsWaitedFor`. Every other test of a metered site now runs through the check too.

**Cost.** If the house steps by just the opposite of the battery, at the same moment, and then stays within 100 W for 15 s, a sound meter is doubted until it next moves.
