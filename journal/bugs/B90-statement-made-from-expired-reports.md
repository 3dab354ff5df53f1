# B90: a statement that was closed just after an export lost its records

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes, at ad17c4c.
- **Symptom.** A dip was imported, settled and closed within half a minute of an export. Then its records could not be read, and every later export failed. It took homes that missed that dip, and had an old report of a like one.
- **Cause.** Expired reports stay on the disks for 15 s or more, and a new revision could be made from them. Nothing stopped a revision and an export that overlapped, either.
- **Fix.** Each cut records what had expired when it was made, and leaves that out whenever it is read. Of an export and a revision that overlap, the fleet group refuses the second if it conflicts.
  What has expired stays expired: an export that would keep some of that deletes nothing more of that shard, and leaves its reports to a later export.
- **Test.** `apiserver.TestAStatementMadeJustAfterAnExportStaysReadable` fails without it. `fleet.TestOfAnExportAndARevisionThatOverlapTheSecondIsRefused` has the two races.
- **Run again.** The tester's script passes on real processes.
- **Cost.** A cut has three more numbers. Settling during an export can answer 409, "settle again".
- **Attacked.** The first script was run again on real processes, and passes. The order of an export with a revision, an exclusion and a closing was only read. Nothing came of it.
