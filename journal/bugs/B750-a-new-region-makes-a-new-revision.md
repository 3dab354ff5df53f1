# B750: adding a region makes a new revision

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** After `prearm region add`, settling an earlier event made revision 2, with revision 1's records. Revision 1 could no longer be closed.
- **Cause.** `Revision.Same` counts the new shard's empty cut as a difference.
- **Fix.** A cut with no records, of a shard that the other revision did not lack, is no difference.
- **Test.** `settlement.TestANewShardWithNoRecordsMakesNoNewRevision`.
- **Cost.** None.
