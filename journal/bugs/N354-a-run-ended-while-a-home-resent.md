# N354: a run was ended while a home still resent

**The change below, 6a4b60dc, is taken back.** It gave such a home 30 s where it had about 18, so it was not as strict. The schedule fails again under some orders, and is not kept.

- **Status.** The harness is fixed. The slow resends that showed the fault are open, and cost only time.
- **Symptom.** In the audit at c63c2ebc, `virtual.TestSlowSchedules/1265921` kept every promise, but one home of 320 never finished re-arming.
- **What happened.** All nodes are killed at the release, at 11 s, and all homes lose power until 12.2 s. The home's report was saved at 16.4 s, and it took a fresh plan.
  It sent its acknowledgement at 16.4, 20.1, 24.8 and 30.5 s, and heard no reply. The network loses 8% each way, so about one home of 320 should lose three exchanges running.
  The run was ended at 31 s, of its 73.
- **Cause.** A brief run ends once no home is re-arming, and a home that loses power forgets that it was. So such runs went on for a fixed 15 s and 3 s of calm, though a home is allowed 30 s.
  That was the cure for [seed 89](../checker.md), and only made the fault rarer.
- **A wrong guess.** We suspected the latest changes to resends, elections and the planner.

  | code | orders that fail, of 30 |
  |---|---|
  | c63c2ebc | 8 |
  | without c2f522da and 9b6c2eea | 7 |
  | without those, 4ab94640, 96483695 and 4ddd7c0a | 6 |
  | c63c2ebc with the fix | 0 |

- **Fix.** The host counts the homes that lost power while re-arming, until each is told that a fresh plan is recorded. A run that is about to end waits for those, but not past 30 s after the power came back.
  The checker and the product are unchanged. In the eight orders that had failed, the longest wait is 20.0 to 26.0 s. Of the other 22 histories, 21 have the same hash, and one is 20 ms longer.
- **It still fails a late home.** We planted a gateway that tells no home of a recorded plan until 45 s. Under three orders of three the run ends at 42.2 s, and fails.

## Left open

- **The resends were 3.7 s apart, and more.** `Progress.AckDelay` takes a storm to be as slow as it has been so far, and the gateway had waited about that long for a leader.
  We read this from the code and the times, since the history does not record the wait that a reply names. A cure would count the storm's pace from its first answer.
  We did not try one: it changes the timing of every storm, and must be measured on full links.
- **Drawn schedules do not assert the 30 s.** They demand only that every home is done when the run ends, and a run goes on while the fleet does not look whole.
  We planted a device that waits 30 s before it resends such an acknowledgement. Five runs of nine passed, with waits of 40 s, which is 34 s after the last fault.
  Only the audit's trials assert the limit. `docs/promises.md` had said that every fault schedule does, and is corrected.
