# B612: a block that is in pieces is not shortened

Fixed.

- **Found by** a tester of the fix to [B407](B407-a-block-gave-its-end-to-other-sales.md), on real processes.
- **Symptom.** North booked 08:00 to 20:00, and coast 10:00 to 11:00. North's block was then set to end at 09:00, with `--overwrite`. North still sold 10:00 to 20:00. The command did list both pieces as still booked.
- **Cause.** Coast's booking cut north's block in three, and `reserve.Merge` replaces only the piece that has the same start. Nothing records that pieces were once one block.
- **Fix.** A piece remembers the time for which each of its sales was booked (`Block.PieceOf`). `Schedule.Replace` drops every piece of the sale that a given block's regions had booked from its start, even if the first piece has ended. To show the contract and set it again keeps that memory.
- **Not guessed.** A block with just the time of the first piece may mean to shorten the sale, or to change the piece. It is refused unless the later pieces are given too.
- **Not chosen.** To drop each following piece in which the region sells the same would also drop hours that were won separately. `contract cancel` still takes the one block that is shown.
- **Tests.** `reserve.TestABlockIsShortenedThoughAnotherRegionsHasCutItInPieces` and `TestAFirstPieceIsReplacedOnlyWithTheOthers`. The first case showed on real nodes before the fix, and not after it.
- **Cost.** That refusal, and about 50 bytes of fleet config for each piece of each sale. Pieces from before an upgrade are each a sale of their own.
