# B3314, K3011: a moved home's FCR-N can be booked in the wrong region

- **Status.** Open
- **Found by** a tester of the books on real nodes of 0.3.0 (B3314, twice), and a review of the journal.
- **Symptom.** B3314: move batteries from one region to another, and only then sell FCR-N there. Restore a backup. The old region has 43 of their records of that quarter-hour, and the new one lacks them. K3011: a mover's late tallies go by the wall clock, and after more than eight moves can earn in the wrong region.
- **Cause.** `quarters.BeginRecords` marks every home that a shard has ever had as holding a share in lost time, and `Records` gives a tie to the higher shard. Only eight stays are kept.
- **Proposed fix.** Mark only the homes that were present then, and keep every stay.
- **Test.** Marked as expected to fail: `quarters.TestARestoreLeavesAMoversRecordInItsNewShard` (B3314), `quarters.TestAHomeThatMovesManyTimesEarnsWhereItWas` (K3011).
