# O66: an interrupted booking landed after its cancellation

- **Status.** Mended. Found by a tester of the fix of [O17](O17-given-up-change-lands-later.md).
- **Symptom.** A booking was held up on its way. Its sender cancelled the block, and was told that there was none. The booking then arrived, with its deadline and its turn, and was taken: 2 times in 2 on real nodes.
- **Cause.** The node gave that 404 without a command, so the fence had no mark.
- **Fix.** A cancellation that finds no block commits a command that only leaves the mark.
- **Test.** `apiserver.TestAnInterruptedBookingDoesNotLandAfterItsCancellation` fails without the fix.
- **Run again.** On real nodes the booking gets a 412, 2 times in 2.
- **Cost.** A log entry for each such 404, and a new field in the fleet group's commands.
- **Attacked.** On real processes: the first script gave a 412 twice, ten cancellations at once through five nodes each got a 404, and a reader's token got a 403. Nothing was found.
