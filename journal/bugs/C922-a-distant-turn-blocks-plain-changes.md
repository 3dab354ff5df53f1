# C922: a dead shard's block of tomorrow stopped plain changes to other regions today

Fixed.

- **Found by** a tester of [C623](C623-a-cut-off-shard-misses-a-sale.md)'s fix, on nine real nodes. That fix brought it.
- **Symptom.** Three regions sold `static`, and the east had one hour of `nordic-ffr` booked for the next day. Its shard lost its majority. To lower the south from 150 to 60 kW was refused, and so was a block of 180 kW there for the next 15 minutes.
- **Cause.** A block's end is a turn too, back to the standing product. The shard would take whatever room its schedule showed then, so every sale that moved that room had to wait for it, however long before.
- **Fix.** Since [C920](C920-a-cut-off-shard-misses-a-stand-down.md), a shard takes nothing by itself of a product that others may hold, so the size of their shares no longer matters.
  A sale waits only if the product was free, and would now be sold elsewhere within 5 h 1 min 15 s before the turn. That is the longest lease, sustain time and return that any contract can have, so no envelope or later change of terms can outlast it.
- **Tests.** `fleet.TestASmallerShareDoesNotWaitForATurnThatIsDaysAway` and `TestASaleWaitsForAShardOnlyIfThatWouldTakeItsRoom` fail without the fix.
- **Run again.** On ten real nodes both changes are taken. A sale of `nordic-ffr` in the south for the hour before the east's is refused.
- **Cost.** A sale of a free product that runs on through the turn now waits too, since it might be stood down.
