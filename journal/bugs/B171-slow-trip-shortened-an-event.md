# A slow reading of the nodes' clocks shortened an event in which the meter rebooted

- **Status.** Mended.
- **Found by** `scripts/replay TestRebootSchedules/4100033 1`.
- **Symptom.** An event that ended at 56.31 s was stated as ending at 56.06 s. All nodes had restarted in the dip, and the meter rebooted a second later, for 0.14 s.
- **Cause.** The old boot's only trips to the new nodes took half a second, so the new boot's clock was between 0 and 0.5 s ahead of it. The cluster took the middle of that for the truth.
  The new boot's first samples then seemed to be of moments that it had, so it took the rest of the dip by the old clock, 252 ms early. The two clocks were alike.
- **Fix.** If the trips allow two meters' clocks to agree within 0.1 s, they are taken to differ by the least that the trips allow. Otherwise the middle is used, as before.
- **Tests.** `settlement.TestASlowRoundTripDoesNotShortenADipInWhichTheMeterReboots`, which fails without it. The schedule is kept in `testdata/failed`.
- **Run again.** The schedule passes in orders 1 to 6.
- **Cost.** If two clocks truly differ by a few tenths of a second, and the trips are slow enough to hide that, a dip that they share is out by that difference. It was out by up to half of the trips' time before.
- **Attacked.** Not yet.
