# B1005: wrong clocks book a mover in the wrong region, though the live meter is right

Fixed, with [B1043](B1043-a-known-clock-error-misplaces-a-mover.md).

- **Found by** a tester of the cluster and the reserve, on five real nodes at 1b2866d4.
- **Symptom.** The nodes began with clocks an hour fast, by `--wall-offset-file`. Ten homes were moved, the clocks were put right, and then came a dip. Its statement booked all ten in their old region, in two runs of two. With right clocks it booked none there.
- **Cause.** `settlement.ownerOf` compares a stay's `Since`, in cluster time, with the crossing on the trace. The visit's `began` has that time on the trace, and only the score uses it.
- **Fix.** The record's shard goes by `began` too, so the record and the score agree.
- **Test.** `settlement.TestAMoversRegionGoesByTheTrueTimeOfItsMove`. The tester's script passes.
- **Cost.** None. An error that nobody has measured or stated can still misplace a record.
