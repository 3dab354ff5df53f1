# O401: a split took a forgotten shard's number

Fixed.

- **Found by.** A tester of the operator's tools.
- **Symptom.** After a restore, enrolling one region's later homes made it split. The split took the number that another region's homes had in their ids, and those were refused for good.
- **Cause.** A new shard got the next number, as if none had been forgotten.
- **Fix.** A restore or a loss keeps the next 1,000 numbers for regions that reserve them. A skipped number is an empty row in the topology. It used to be a running Raft group, which any region could then take.
- **Not chosen.** Reserving the numbers that the audit log names. The operator's copy may be a day old, or missing.
- **Cost.** 12 kB of fleet config for each restore, once a new shard follows it. After 65 restores the numbers run out, and the highest unused one is taken.
- **The rest.** Two restores of one backup skip to the same number. Homes now keep their credentials all the same, by [O575](O575-a-restore-forgets-a-losss-skip.md)'s fix (`TestAHomeKeepsItsCredentialThoughASecondRestoreGivesItsShardsNumberAway`).
  `authority.json` could carry the number from one restore to the next, but the bridges refuse a field that they do not know.
- **Test.** `apiserver.TestANewShardNeverTakesTheNumberOfAForgottenOne`.
- **Attacked.** Shard 1003 went through moves, a closed statement, a second restore and `recover` on real processes. A backup from before a loss knows nothing of that loss's skip: [O572](O572-a-restore-refused-a-later-shard.md), [O575](O575-a-restore-forgets-a-losss-skip.md).
