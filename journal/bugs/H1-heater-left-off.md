# A command that reached the relay twice left a heater off

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** After one lost or late answer, a water heater was off with no timer, for good.
- **Cause.** The driver takes a relay that was already off for the owner's doing, and cancels its own timer. But `net/http` repeats a GET whose answer is lost, and TCP can deliver a command after the agent has given it up.
- **Fix.** Commands are posted, so nothing repeats them unseen. For two minutes after a hold that got no answer, a relay that is off counts as ours, unless a reading shows it off with no timer.
- **Tests.** `shelly.TestAHeaterIsHandedBackThoughACommandReachesItTwice`, whose case of a lost answer failed before. `TestAHeaterThatTheOwnerTurnedOffStaysOff` and `…AfterALostCommandStaysOff` guard the other side.
- **Run again.** The review's two cases, with a whole agent behind a proxy, end with the heater on.
- **Cost.** In those two minutes, a heater that the owner turns off between a reading and a hold is turned on again. The post has met only our emulator.
- **What failed.** A trial fix that trusted the last reading always did that, with no error at all, and was not taken.
- **Attacked.** A tester of this fix ran the review's cases again, as tests, and read the change, for lost, late and repeated commands. The guard against turning on the owner's heater passes too. Nothing was found.
