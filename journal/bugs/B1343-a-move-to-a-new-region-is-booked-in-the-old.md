# B1343: a forgotten move to a forgotten region is booked in the old one

Open. No fix has been tried. It has the cause of [B1213](B1213-a-change-of-leader-hides-a-forgotten-move.md), but needs no change of leader.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, in three runs of three.
- **Symptom.** After a backup a region was added, 30 homes were moved to it, and they gave 211 kJ in a dip. After the restore the region was added again, and the move was repeated.
  All 30 records were under the old region, and the new one had no energy. The statement showed no doubt, and closed. With the region added before the backup, all were right. With two products, only `no_share` records were wrong.
- **Cause.** The reports are dated by the eras of a shard that the restore forgot whole. `byDates` finds no visit with such an era, and gives the first. `Revision.Merge` counts the doubt only between products.
- **Test.** None in this tree.
