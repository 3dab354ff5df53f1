# N10: a seat that missed a skip kept the entry's history

- **Status.** Mended. The rare endings of the random runs were [N15](N15-skip-races-a-slow-entry.md). Found by the review of 4872d94.
- **Symptom.** A slow entry finished on a seat that was cut off, while the others skipped it. The seat caught up from a snapshot, and still held the entry's reports. Of 1,900 random runs with skips, 3 ended with no leader or three empty disks.
- **Cause.** A seat was sent only the history after what it had applied, and the snapshot carried it past the skip.
- **Fix.** Such blocks are the last on the seat's shelf, and the leader has none there. So the leader now starts from its own last block before that point, and the seat removes what lies between (`multiraft/history.go`).
  A skip that a seat does meet removes just its own span, whether that was synced or not.
- **Test.** `multiraft.TestASeatThatMissesASkipKeepsNothingOfTheEntry` fails without the fix.
- **Run again.** The review's test passes. Of its random runs, over 860 seeds passed once each, and its seeds 139 and 1735 five times each. Seed 1837 still failed in 3 of 275 runs.
- **Cost.** A seat applies nothing while it saves a chunk of history. It may lose expired blocks a little sooner, if the leader has pruned them. The wire is as it was.
- **Attacked.** Only by reading, which found nothing beyond N15.
