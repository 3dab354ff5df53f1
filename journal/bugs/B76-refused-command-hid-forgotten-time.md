# A command that came just after an accepted loss hid the forgotten time

- **Status.** Mended.
- **Found by** a tester of the fixes of [B73](B73-contract-that-was-never-sold.md) and [B74](B74-numbers-used-again.md), by reading and by test. It did not show on real processes, in six tries with clients that kept posting: no post fell in that moment.
- **Symptom.** If a command reached the log between the loss and the new epoch, the forgotten time was taken to begin with it. Earlier dips were not marked as `assumed`, so they could be closed against a wrong contract.
- **Cause.** The command was refused, but still set the time of the last entry.
- **Fix.** That time is noted at the loss.
- **Test.** `fleet.TestACommandThatIsRefusedAfterALossHidesNoForgottenTime` fails without the fix.
- **Cost.** A new field in the fleet group's state.
- **Attacked,** by another, by reading only. No harm was seen. A second loss before the first is answered keeps the earlier time, which is cleared only once none is unanswered.
