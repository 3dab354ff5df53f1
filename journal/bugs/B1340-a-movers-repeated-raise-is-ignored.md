# B1340: a raise that is repeated after a repeated move is ignored

Open. No fix has been tried.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, in two runs of two.
- **Symptom.** After a backup, 30 homes were moved, their ratings were raised, and they answered a dip. The backup was restored, and the move and the raise were repeated in that order.
  The statement had 380 kJ of 563, with 18 records `capped` and a pay factor of 0, and it closed with no question. With the raise before the move, all was right.
- **Cause.** `Revision.visitsIn` sets `visit.later` from the date of the repeat. `recallMoves` then dates the visit before the event, and leaves `later` set. So `Movers.add` takes only the old shard's rating, and the repeated raise is in the new one.
- **Test.** None in this tree.
