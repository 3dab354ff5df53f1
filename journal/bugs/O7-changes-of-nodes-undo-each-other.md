# O7: two changes of the nodes undid each other

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** Two stolen nodes were replaced from two terminals, and homes were told to trust one of them again. A replacement that was interrupted could not be repeated after another.
- **Cause.** Each command worked from the directory that it had read, and the later serial won. And a new node's id had to be above the last that was signed for.
- **Fix.** A publication names the directory that it follows, and the fleet group refuses it if it holds another. The command then begins again, up to five times.
  An ordinary change raises the serial by one. Only a theft or a restore takes the time, so no slow ordinary change can sign a directory that displaces the news of a theft. A new node's id need only be unlisted.
- **Tests.** `apiserver.TestTwoChangesOfTheNodesAtOnceDoNotUndoEachOther`, `TestAnInterruptedReplacementCanBeRepeatedAfterAnother` and `TestAReplacedThiefIsSignedForByNoSlowerCommand` fail with the fix taken out.
- **Run again.** `operator-two-replacements.sh` exits 0 on real nodes. The review's two tests pass. So does its guard, once its thief is taught to read the new field.
- **Cost.** `follows` is new in the API and in the fleet group's log.
- **Attacked.** `operator-two-replacements.sh` exits 0 on real processes, and the review's tests and guards pass. On real processes an accepted loss made the authority sign one serial twice: [O31](O31-serial-signed-twice.md), since mended. By reading, a slow command that itself tells of a theft does sign a later directory: [S31](S31-thief-hid-that-a-change-was-overtaken.md).
