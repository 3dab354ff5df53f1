# B1750: a replayed move takes a home's records for the time between the restore and the replay

Fixed: a forgotten move's first date holds only for events in forgotten time. For any other, the home was where the cluster had it.

- **Found by** a tester who played an aggregator on five real nodes, and followed the guides.
- **Symptom.** 25 homes were moved to a region that was added after the backup. After the restore they were back in their first region, and served there for 160 s, until the other was added again. A dip fell in that time.
  Its statement had them in the right region at first. Once they had arrived, the next revision put all that were not revoked in the new one, with no caveat, and would have closed.
  Had they held shares, their energy would have gone to a region that had sold nothing, and their power would have been missing from their own product's score.
- **Cause.** A stay has one date. The replay moves it back to the first arrival, which also covers the time for which the home was back in its old shard. That lasts from the restore until `device confirm`, and then until others have taken over its share.
- **Fix.** The shard already kept the date that it had replaced, for earlier revisions. An extract now has it, in `Repeats`, and `visitsIn` takes it unless the event meets a gap from before the stay.
- **Not chosen.** The old shard's date of departure needs no new field. But a shard that has lost entries lets a home go again long after it left, and that date would then bring the home back.
- **What is left.** If a second disaster forgets that time too, the record may say `region_unknown`: see [B1752](B1752-a-second-disaster-forgets-that-a-home-went-back.md).
- **Test.** `apiserver.TestADipBeforeAMoveIsReplayedIsBookedWhereTheHomeServed`.
