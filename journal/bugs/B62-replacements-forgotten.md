# A recording with many gaps undid earlier replacements

- **Status.** Mended.
- **Found by** a tester, as a lead.
- **Symptom.** After a replacement by a recording with one sample a minute, the books no longer knew that an earlier period had been replaced. A meter could then post its false dip there again.
- **Cause.** They keep 4,096 replaced stretches, and forgot the earliest. Each gap of over 30 s in a recording begins another.
- **Fix.** None is forgotten. A replacement that would pass the bound is refused, and says what to do.
- **Test.** `fleet.TestARecordingWithManyGapsDoesNotUndoAnEarlierReplacement`, which failed before.
- **Run again.** That test is the first case.
- **Cost.** At the bound, an older period must first be replaced by a recording with no gaps, or erased.
- **Attacked,** only by reading and by its test. Nothing was found.
