# O547: in a zone 30 or 45 minutes off UTC, a forecast ignored the start of each hour

Fixed.

- **Found** by a tester of the operator's tools. A cluster that began at 17:54 in Kathmandu had 17:00 as an observed hour.
- **Cause.** Offers were kept by the hour of UTC, and each was given whole to the market's hour in which it began.
- **First fix.** The lower of the two hours that it meets. That was never too high, but could be far too low. It still serves for the weeks from before the upgrade. The hour that autumn repeats counts as one day, at its lower offer.
- **Fix.** Offers are also kept by the quarter of an hour, for 29 days, and joined into the market's own hours.
- **Tests.** `apiserver.TestAForecastGoesByTheHoursOfAZoneThatIsThreeQuartersOff`, `TestAnHourOffUTCGoesByBothHoursThatItMeets` and `TestARepeatedHourIsOneDay`.
- **Cost.** A region's offers take about twice the room.
