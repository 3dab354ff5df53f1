# K26: many small corrections of a clock count armed time twice

Fixed.

- **Found by** a tester of suspected faults.
- **Symptom.** After 60 clock links, each 0.9 s further, two half hours had 1,637 Wh, where at most 1,007 were armed. Both were at revision 1.
- **Cause.** `Basis.outdatedBy` takes a move of under 1 s for noise, and each date is compared only with the last.
- **Fix.** A figure that is held above a newer one keeps the dates that gave it, and each correction is measured from those. So small ones add up, and begin a revision once they pass 1 s.
- **Tests.** `armed.TestManySmallCorrectionsOfAClockCountNoTimeTwice` and `TestManySmallCorrectionsLowerTheLowestFigureToo` failed before.
- **Cost.** Such a half hour stores its dates up to three times. A net move of under 1 s is still taken for noise, so that much can be in two half hours.
- **Attacked** after the last fix, by another, by reading only. Nothing was found.
