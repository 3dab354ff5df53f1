# N9: a skipped contract came into force

- **Status.** Mended, and so is the race of [N15](N15-skip-races-a-slow-entry.md). Found by the review of 4872d94.
- **Symptom.** Seats restarted with a mended version soon after a skip. The skipped contract was then in force, was in no audit log, and could not be replaced.
- **Cause.** A seat looked ahead for a skip only in what a leader sent it, and remembered only one. Replaying its own log, it applied the entry, and offered the fleet config that came of it.
- **Fix.** A seat reads its own log for skips as it opens, one entry at a time, and halts at any entry that a record in its log skips. A slow entry that finishes after the skip has arrived is not published either.
  If a later leader overwrites the record, the seat goes on (`multiraft/skip.go`).
- **Tests.** `multiraft.TestASkippedEntryIsNotTriedAgainAfterARestart` and `virtual.TestASkippedContractNeverComesIntoForce` fail without the fix.
  `TestASeatThatWasHaltedForLongOpensInBoundedMemory` and `TestASkipThatWasNeverCommittedHaltsNoSeatForGood` are guards.
- **Run again.** The review's test passes in all four forms, and so does its guard.
- **Cost.** A start reads the log once more.
- **What failed.** The review's trial fix held the whole log in memory.
- **Attacked.** Only by reading, which found nothing beyond N15.
