# An export was cut off after ten minutes

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** A download that never stalled broke off. An export of 16 events is 961 MB.
- **Cause.** Downloading and confirming each had one deadline for the whole.
- **Fix.** Neither has one now. Each read from a shard keeps its own, and a download that stalls for a minute still ends. The client waits 12 hours for a confirmation, in which a node is silent.
- **Tests.** `apiserver.TestAnExportFinishesOverASlowLine`, at the long depth, and `client.TestAConfirmationWaitsWhileALargeExportIsMadeAgain`. Both failed before. No test makes a node take over ten minutes to confirm.
- **Run again.** The first is the review's download of 20 minutes.
- **Cost.** A slow download keeps one of a node's two places for exports as long as it flows. A confirmation on a paused node waits until it is interrupted; it can safely be repeated.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change. Nothing was found; a confirmation of over ten minutes was not tried.
- **It came back,** because one large write had a single minute. Each 64 KiB of a write has its own.
