# The fleet was held at nothing after a restore, and `status` said to do nothing

- **Status.** Mended.
- **Found by** a tester of the fix of [O121](O121-restored-shards-raised-shares-alone.md), on real processes.
- **Symptom.** One home that was never installed, in a region with no share, held the fleet at 0 W. The notice `restored` named no shard, and its remedy was "Nothing".
- **Cause.** The notice did not say that one shard's silent homes hold every region.
- **Fix.** It names each shard that is unheard, or has not relearnt its plans and shrunk, with its region. It says to bring their devices back, or to revoke those that hold no plan.
- **Test.** `apiserver.TestTheShardThatHoldsARestoredFleetIsNamed` fails without it.
- **Run again.** On real processes the notice names that home's shard alone.
- **Cost.** None is known. The hold itself stays.
- **Attacked.** On real processes, once, after an accepted loss in place of a restore: the notice named that home's shard alone, and the fleet was armed within 6 s of revoking it.
  By reading, a shard that holds the fleet only for its doubt about stuck sensors is not named.
