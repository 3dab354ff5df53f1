# An accepted loss under a closed statement blocked every export

- **Status.** Mended.
- **Found by** the review of 4872d94, by reading. A tester of the operator's tools showed it on real processes.
- **Symptom.** Three disks of a shard were lost after a statement had been closed. From then on every export failed with 503, so no space could be got back.
- **Cause.** An export replays each closed revision, and failed as a whole if one no longer had its reports. Besides, an open revision whose reports had been sent again seemed unchanged, so the unreadable one could be closed.
- **Fix.** The export has `lost.txt` in place of that revision's files, and reading it gives 410. A revision notes its epoch, and one of an earlier epoch is made again before it can be closed.
- **Tests.** `node.TestAnExportGoesPastARevisionWhoseReportsWereLost` and `fleet.TestARevisionOfAnEarlierEpochIsMadeAgainBeforeItIsClosed`, which failed before.
- **Run again.** In the tester's script the export now succeeds. The script still exits 1, since it also wants the lost revision to be readable.
- **Cost.** Revisions gain a field. After a restore or an accepted loss, each open statement must be settled once more. The lost revision's records stay lost, as the operator accepted: reopen it, to settle what homes have sent again.
- **Attacked.** Here only by reading: *any* difference from a revision was taken for a loss. That was mended with [B27](B27-closed-revision-served-with-other-bytes.md).
