# K26: many small corrections of a clock count armed time twice

Open. No time yet.

- **Found by** a tester of suspected faults.
- **Symptom.** After 60 clock links, each 0.9 s further, two half hours had 1,637 Wh, where at most 1,007 were armed. Both were at revision 1.
- **Cause,** as read. `Basis.outdatedBy` takes a move of under 1 s for noise, and each date is compared only with the last.
- **Test.** `armed.TestManySmallCorrectionsOfAClockCountNoTimeTwice` is expected to fail.
