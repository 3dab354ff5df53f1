# H3111: a battery took up what a heater shed

- **Status.** Mended

A tester gave one agent a heater, and a battery that charged as hard as the site's import limit allowed. A dip shed the heater, and within 3 s the agent gave its 3 kW to the battery. The grid got 8 kJ, and the statement had 123 kJ.

**Cause.** A load had no tap on the limit against its response, so the meter's fall looked like a house that drew less. Only a lent battery's baseline stands still, and only while frequency is off nominal, which a timed product outlasts.

**Fix.** A load now has that tap, and `noteShed` adds its response back there, as it did for self-consumption. The same holds in the mirror, for a rise and the export limit.
We did not have the baseline stand still for other devices' responses: that would also hold up the owner's own schedule, which undoes nothing.

The test is `TestABatteryTakesUpNothingThatALoadSheds`. The cost is that such a battery charges no faster during a response.
