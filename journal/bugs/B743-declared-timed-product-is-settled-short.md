# B743: a timed product that is declared after a restore makes no timed event

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A row of `nordic-ffr` was booked after the backup, and a dip in it was an event of 34.8 s and 3.04 MJ. After the restore, the declaration and the import, it had 5.1 s and 1.09 MJ, and closed with no caveat.
- **Cause.** `Books.declare` changes no watch, and `watchesBy` goes by the schedules alone. `Revision.Limit` then cut each record to the short event.
- **Fix.** A declaration works the watches of its period out again, and finds its events again, so it may come before or after the import. `salesHistory.planned` gives the contracts whose plans homes may have held: the declared one, and outside a gap the log's too, since homes did follow a thief's timed plans.
- **Test.** `fleet.TestADeclaredTimedProductMakesJustItsOwnEventsTimed` and `TestADeclarationDoesNotCutTheResponsesToAThiefsTimedPlans`.
- **Cost.** A declaration that changes a watch reviews the kept trace of its period. It has no lease, so timed plans are taken to outlast it by the recorded one.
