# B1350: paid reports are strays after an upgrade, if the first release was ever restored

Open. No fix has been tried.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, in three runs of three.
- **Symptom.** A cluster of 7561ec7a was restored, and later closed a statement with 20 reports. `prearm strays` listed none in formats 1 and 2. In format 3 it listed all 20 as `late`. With no restore, it listed none.
- **Cause.** Format 1 kept no end for a gap, so format 2 inherits one that lasts from the restore until the upgrade. `Revision.Surviving` takes any revision that was made before a gap's end to have lost its later entries. So `closedStatements.leftOut` finds none of its reports.
- **Test.** None in this tree.
