# V1380: loads that were rerated in a dip leave a region short after it

Open, as the part of [V802](V802-a-region-stays-short-after-a-cut-and-a-rest.md) for which no fix exists.

- **Found by** `TestSellingSchedules/9`. At a4bc42b7 it fails under order 3, and passes under the other six of orders 1 to 7.
- **Symptom.** The north, of 63 kW, was 2.2 to 4.0 kW further under 97% than the check allows, for 6 s from 3.5 s after a second dip's release.
- **Cause.** This seed's operator halves twelve homes' ratings at 124 s, in the second dip, and restores them a lease later. Under order 3, three of those were loads that were responding with 12.8 kW.
  They lost their plans at 126 s, and their responses kept the room. The shortfall ended at 138.6 s, as the first of them got its plan back. The unsteady draws are not the cause.
- **Test.** `virtual.TestARegionKeepsItsReserveThoughLoadsThatAreOffAreRerated` is marked as V802, and shows it under each of orders 1 to 7.
  The schedule has no mark. It fails only if several of the twelve hold shares, so any change to its course can bring that about or end it.
