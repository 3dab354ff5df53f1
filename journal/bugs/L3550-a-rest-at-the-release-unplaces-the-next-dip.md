# L3550: a rest at the release leaves the next dip's energy in the first

- **Status.** Mended
- **Found by** a tester, with a million homes, and then with 600 on real processes.
- **Symptom.** Frequency rests at FCR-D's release, 49.95 Hz, between two dips. With no fault, 409 of the second's 600 records were `unplaced`. The first event had 7.5 MJ and the second 0.8. Both pay factors were 1, and the simulator's checker passed it.
- **Cause.** The meter ends the event, and homes with noisy sensors do not release. A report was paid whole where it began, and the checker had been taught to excuse the later record. A timed response, or a sensor that pauses, did the same.
- **Fix.** A report is [divided](../dividing-reports.md) at the crossing of each later event into which it ran. The checkers demand each part, and the excuse is gone. So is the exception by which such a statement closed with most of its records `unplaced`.
- **The same mistake elsewhere.** A report's depth was held to the dip in which it began. If a later dip was deeper, the report fitted nothing, and under an imported recording it was `unplaced` in both. It may now be as deep as the dips that it reaches.
- **Cost.** An event that was closed before the next was known, or before the upgrade, has paid whole reports. It must be reopened before the next can close, and the refusal says so. A revision stores one more time, and a dip two more figures if a deeper one follows it.
- **Tests.** `settlement.TestEachEventHasTheEnergyThatWasGivenInIt` and its neighbours, `settler.TestTwoEventsMayShareAReportButNoneOfItsTime`, `virtual.TestEachDipIsSettledByItselfThoughFrequencyRestsAtTheRelease`, and the checker's doctored histories.
