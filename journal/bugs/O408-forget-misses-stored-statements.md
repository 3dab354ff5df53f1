# O408: `device forget` misses statements from before an upgrade

Fixed.

- **Found by** a tester of the operator's tools.
- **Symptom.** The cluster still served the name in those statements, and in new files of `pay`.
- **Cause.** Such a statement's files are stored, and were passed on as they were.
- **Fix.** Every read of stored records, for a download, an export or a month's energy, goes through `Format.Blank`, which asks the homes' shards which names are erased. In CSV only the cell's bytes are cut. A Parquet file with such a name is written afresh, with its own columns and row groups, since its pages are compressed and its statistics hold names. A file with none keeps its bytes.
- **Cost.** Stored records, like any others, need their homes' shards to answer. A Parquet file is held in memory twice while it is served.
- **Left.** The stored files are not rewritten, so the name stays on the nodes' disks and in their backups, as it does in the audit log.
- **Tests.** `apiserver.TestAForgottenNameIsNotServedFromAStatementFromBeforeAnUpgrade`, `settlement.TestBlankingANameChangesNoOtherByteOfCSV` and `TestBlankingANameChangesNoOtherCellOfParquet`.
