# O547: in a zone 30 or 45 minutes off UTC, a forecast ignored the start of each hour

Open. A forecast is no longer too high, but can be too low: see the cost, below. `apiserver.TestAForecastGoesByTheHoursOfAZoneThatIsThreeQuartersOff` is expected to fail.

- **Found** by a tester of the operator's tools. A cluster that began at 17:54 in Kathmandu had 17:00 as an observed hour.
- **Cause.** Offers are kept by the hour of UTC, and each was given whole to the market's hour in which it began.
- **Fix.** A market's hour counts only if both hours that it meets were observed, and at the lower of them. The hour that autumn repeats counted as two days, and is now one, at its lower offer.
- **Not chosen.** Keeping quarters of an hour would take four times the room, and leave the stored weeks as they are.
- **Tests.** `TestAnHourOffUTCGoesByBothHoursThatItMeets` and `TestARepeatedHourIsOneDay`.
- **Cost.** In those zones a figure is the lowest of two hours, so it may be less than could be sold.
