# The agent stayed blind if the sensor's pipe was made again

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** After the sensor's program restarted, no reading came until the agent restarted too.
- **Cause.** The driver holds the pipe open for writing as well, so the removed pipe never ended.
- **Fix.** After a timeout it checks that the path still names its pipe, and otherwise opens it again.
- **Tests.** `lines.TestAPipeThatIsMadeAgainIsReadAgain`, which failed before.
- **Run again.** The review's case reads again.
- **Cost.** None.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change. Nothing was found.
