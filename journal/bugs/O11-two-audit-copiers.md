# A second copier spoilt the copy of the audit log

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** `audit copy` beside `--follow` broke the chain, and `restore --audit` then refused every backup.
- **Cause.** Both appended the same entries.
- **Fix.** A copier locks its file, and a second is refused.
- **Tests.** `cli.TestACopyOfTheAuditLogSurvivesASecondCopier`, which failed before.
- **Run again.** That is the review's case, and its restore succeeds.
- **Cost.** None, where the file system has locks.
- **Attacked.** A tester of this fix ran second copiers against five real nodes, through a symbolic and a hard link, and four at once six times over. The chain stayed whole.
