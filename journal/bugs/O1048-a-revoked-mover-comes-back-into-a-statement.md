# O1048: after a restore, a mover that was revoked before the backup is back in a statement

Fixed.

- **Found by** a tester of the operator's tools, on five real nodes, in three runs of three.
- **Symptom.** Ten homes were moved and revoked, and a backup was then taken. A later dip had 110 rows. After `prearm restore --audit` it had 120, and those ten said `membership_unknown`. Homes that were revoked with no move had no row.
  In one more run they were revoked after the backup, which was restored without `--audit`. A silent mover was then `missing`, where homes that had not moved were `membership_unknown`.
- **Cause.** `Backup.restoreShard` repeats every revocation in every shard, so the shard that the home had left revokes it after the gap. `Member.Follow` takes the later shard's time, but keeps the first shard's `RevokedIndex`, by which `eventGaps.hide` goes.
- **Fix.** `Member.Follow` places the later shard's revocation among the first shard's gaps, by when it was made.
- **Test.** `settlement.TestAMoversRevocationIsInDoubtOnlyIfItFollowsTheGapWhereItWasMade`.
- **Cost.** It compares two shards' clocks.
- **Not chosen.** A restore could pass over a home that the shard has released. But a backup may have it in neither shard, and it would then be adopted, and not revoked.
- **Attacked,** on five real nodes. 01cbffce moved homes out, back and on, and revoked one. It was upgraded plainly, with a move under way, and after a restore, and each was then restored again. Every statement kept its energy and its counts by region and status, with no copy and no stray.
