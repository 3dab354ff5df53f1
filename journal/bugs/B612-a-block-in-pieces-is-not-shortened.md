# B612: a block that is in pieces is not shortened

Open. No time yet.

- **Found by** a tester of the fix to [B407](B407-a-block-gave-its-end-to-other-sales.md), on real processes.
- **Symptom.** North booked 08:00 to 20:00, and coast 10:00 to 11:00. North's block was then set to end at 09:00, with `--overwrite`. North still sold 10:00 to 20:00. The command did list both pieces as still booked.
- **Cause.** Coast's booking cut north's block in three, and `reserve.Merge` replaces only the piece that has the same start. Nothing records that pieces were once one block.
- **Why it is not a small fix.** To drop each following piece in which the region sells the same would also drop hours that were won separately, at the same megawatts. A sale must remember its own start.
- **Test.** `reserve.TestABlockIsShortenedThoughAnotherRegionsHasCutItInPieces` is expected to fail.
