# H1327: a battery that model 124 says is off is armed

Fixed.

- **Found by** a tester of the clients and connectors, on real processes with mock equipment, at 1a9a2174. It breaks line 15.
- **Symptom.** A mock's `ChaSt` read 1, for off, and its other registers stayed as they were. 45 s later 5,000 W was armed, and a dip got nothing. Once the battery was back, its agent offered nothing and asked for a new probe.
  With 2, for empty, nothing was armed. No real inverter is known to do just that.
- **Cause.** `regmap.limits.readSunSpec` knows only empty and full.
- **Fix.** A battery whose `ChaSt` says that it is off, or testing itself, is unfit.
- **Test.** Two rows of `regmap.TestEveryLimitThatAnInverterPublishesIsRead`, which failed before. In the first case nothing is armed, and the offer comes back with the battery.
- **Cost.** None that we know of.
- **Attacked.** A tester read the fix and played its script again, and found nothing.
