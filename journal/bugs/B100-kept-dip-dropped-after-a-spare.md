# A dip that the meter had kept was thrown away, if a spare meter had posted since

Fixed, wherever most homes' reports give the dip one time.

- **Found by** a tester, on real processes, at 46d38d0.
- **Symptom.** A meter kept a dip in an outage, and was stopped. A spare ran for 12 s. When the first started again there was no event, and the home was not paid. Nothing was logged, and the only recording was deleted.
- **Cause.** The cluster refused any dip from before the end of another meter's run, even where the trace had a hole. The meter forgot a refused run once a later one was taken.
- **Fix.** At first the cluster took such samples, as a recording, if nobody had posted their time, and the two meters' readings of a node's clock agreed to 0.1 s. The second fix replaced that.
  Before a meter forgets a refused dip, it writes it to `refused/` in its state folder, as `prearm meter import` reads it, and logs an error.
- **Tests.** `refmeter.TestADipThatWasKeptInAnOutageIsAnEventThoughASpareMeterHasPostedSince` and `TestARefusedDipIsKeptAsARecordingToImport` fail without it.
- **Run again.** On real processes the tester's case gives the event, settled 1.1% short. If the meter also restarted in the outage, before the dip, that boot has read no node's clock: the dip is set aside, and importing it gave the event.
- **Cost.** A recording that is set aside may be of a dip that the other meter posted.
- **Second fix.** [B110](B110-kept-dip-refused-after-a-spare.md) replaces the cluster's rule. The clocks need not agree, and the statement's clock is `measured`. `TestADipThatWasKeptInAnOutageIsAnEventThoughTheSparesClockDiffers` now passes.
  That was also the refusal in `TestARefusedDipIsKeptAsARecordingToImport`, which now plays the open case, with the same checks.
- **What that left.** Where no node's clock connects a boot to the trace, and there are two holes, a sound date in the first cannot be told from that of a clock which has gone back from the second.
  Taking it regardless was tried, and let such a clock put a dip into any old hole.
- **Attacked,** together with B110, whose page says how. Nothing is left of the first rule: the cluster takes what fits a hole, and the meter sets aside what stays refused.
- **The alarm.** The only sign was a line in the meter's log, and a dip was forgotten if 100 recordings were there already, or its file could not be written. There is now no such limit, and a dip that cannot be written stays in the backlog.
  The meter says in every post whether it holds one, so `prearm status` warns and `PrearmDipRefused` fires until the operator deletes it. The flag is in the query, since an older cluster refuses a body with a field that it does not know.
  Tests: `refmeter.TestARefusedDipIsNeverDroppedAndRaisesTheAlarmUntilItIsDeleted` and `apiserver.TestARefusedDipRaisesAnAlarmUntilTheMeterIsRidOfIt`. The alarm follows the last live post, so a spare that takes over ends it until the first meter is back.
- **A second attempt:** the kernel's clock, which is in the product. It mends a restart of the program, but not of the machine. [B8](B8-dip-with-a-refused-date.md) has the numbers.
- **Third fix.** The homes' reports say which hole the dip was in. [B8](B8-dip-with-a-refused-date.md) has the design and its cost. The test is the spare's case of `apiserver.TestTheHomesDateADipThatTheMeterCannot`.
- **Attacked** after the last fix, with [B8](B8-dip-with-a-refused-date.md), whose page says how.
