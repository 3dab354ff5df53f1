# B1700: `pay` gives a region's energy as sure, though a forgotten move hides it

Fixed: the hour has `region_unknown_mj`, its row has the caveat `region_unknown`, and the command says so.

- **Found by** [the plain sum](../plain-sum.md), in 4 of its first 24 seeds.
- **Symptom.** A home was moved, a dip came, and a backup from before both was restored with no copy of the audit log. The statement said `region_unknown` of that home.
  `pay` gave the north 129,458 J and the coast 105,274 J, with no caveat. The truth was 125,546 J and 109,185 J.
- **Cause.** The month added up each cut's energy, and did not read how much of it was in doubt.
- **Fix.** Every region's hour has the whole fleet's doubtful energy, since the books do not keep in which other regions those homes may have been. `delivered_j` is out by no more than that.
- **What we did not do.** An empty cell would take `delivered_j` from every home of those regions for the month, and for good, though each home's own energy is right.
  Any ordinary move after a restore puts the forgotten events in doubt, so that would be common. Capacity pay does not rest on this figure.
- **Tests.** `pay.TestAnHourSaysHowMuchEnergyMayBeAnotherRegions` and `cli.TestPaySaysThatEnergyMayBeUnderTheWrongRegion`.
