# C1050: a move after a restore leaves its region short

Fixed.

- **Found by** a tester of the operator's tools, on five real nodes, in two runs of two.
- **Symptom.** Just after a restore, 40 of a region's 100 homes were moved, as [the guide](../../docs/guides/grow.md#after-a-restore) has an operator repeat later moves. The region fell from 50 kW to 35, and was still there a minute later, with 102 kW on offer. The shortfall was reported.
  No share could rise until the envelope's lease had passed. The move alone, and the restore alone, left it whole. In two more runs the backup had caught moves half done, and both regions stayed at 66 to 78%.
- **Cause.** `Shard.leaversOffer` does not ask whether the shard is still learning its plans. Nobody can take a leaver's share then, but after one lease `plansAtRest` lets them all go. By reading, before [C941](C941-a-leaver-waited-for-loads-that-could-not-fit.md)'s fix they went 75 s later.
- **Fix.** While a shard learns its plans, a leaver keeps its share unless the floor covers the target without it. Its wait for a gap to be filled begins only after that.
- **Test.** `shard.TestLeaversKeepTheirSharesWhilePlansAreRelearnt`. The region fell to 74% without the fix, whether the move began before the backup or after the restore.
- **Cost.** After a restore or an accepted loss, the move of a home whose share is needed waits until shares can rise. That takes up to the envelope's lease.
- **Attacked.** Nothing stops a statement of the forgotten time from being closed while a repeated move waits. But in four runs with an envelope's lease of ten minutes, the move ended before the event was settled. With the usual envelope, new moves out of a region that needed the homes took over a minute.
