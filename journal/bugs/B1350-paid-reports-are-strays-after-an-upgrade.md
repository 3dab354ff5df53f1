# B1350: paid reports are strays after an upgrade, if the first release was ever restored

Fixed.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, in three runs of three.
- **Symptom.** A cluster of 7561ec7a was restored, and later closed a statement with 20 reports. `prearm strays` listed none in formats 1 and 2. In format 3 it listed all 20 as `late`. With no restore, it listed none.
- **Cause.** Format 1 kept no end for a gap, so format 2 inherits one that lasts from the restore until the upgrade. `Revision.Surviving` took any revision that was made before a gap's end to have lost its later entries. So `closedStatements.leftOut` found none of its reports.
- **Fix.** A revision of the present epoch has lost nothing, whatever the gaps say. Nor has an earlier one lost anything to the inherited gap, if the upgrade could store its files. That gap is known by an era that began inside it.
- **Cost.** If a shard kept one leader from the restore to the upgrade, its gap looks like any other. The reports of a statement from an earlier epoch can then be listed as `late_or_paid`. After a loss, strays are right only once its epoch has begun.
- **Tried.** Knowing the inherited gap by its having no index. Format 2 gives it that of the last enrolment before it.
- **Test.** `settlement.TestARestoreOfTheFirstReleaseTakesNothingFromAStatementThatOutlastedIt` fails without the fix.
- **Attacked.** The first release was restored twice on real nodes, with a closed statement between. There were no strays in any format.
