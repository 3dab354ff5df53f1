# N13: a full disk, or a damaged blob file, crashed a node without the remedy

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** The node ended in a panic inside Pebble, and did not say what to do.
- **Cause.** Pebble panics if it cannot finish a blob file, or opens one that is missing or whose footer is damaged. Only its log was shielded.
- **Fix.** A blob file's failed write breaks the archive, as the log's does, and from then on no file takes a write. A blob file's footer is checked before Pebble opens it.
- **Tests.** `archive.TestAFailedBlobFileStopsTheNodeWithTheRemedy`, which is the first case, and `TestAnArchiveWithATruncatedBlobFileFailsAndCloses`. Both panicked before.
- **Cost.** One more small read when a blob file is opened.
- **Attacked.** A tester of this fix ran the review's case again, and by test changed single bytes of a blob file (221 places) and of a table (every place). None gave a panic or a wrong block.
  A blob file that is missing at the start still gave a panic at the first read, since Pebble never tries to open it. That is part of N7.
