# N354 = V4: a run was ended while a home still resent

Fixed. An audit found it. A review of the loosened checks then found that its failing schedule had been deleted.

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

- **A fix that was taken back.** 6a4b60dc had the run wait for such a home. That gave it 30 s where it had about 18, so it was not as strict.
- **Fix.** The fault was the product's: the resends were 3.7 s apart. `Progress.AckDelay` took a storm to be as slow as it had been so far, and the gateway had waited that long for a leader.
  Of the wait for a storm's first answer, it now counts no more than the storm was expected to take. A storm that is answered sooner than that is timed as before.
  The schedule is kept again, and the harness is unchanged. It failed under 8 orders of 16 without the fix, and under none with it.
- **Tests.** That schedule, and `TestAWaitForALeaderIsNotTakenForAStormsPace`. The test of short leases had got its long delay from this very fault, and now gets it from a storm that is truly slow.
- **Cost.** After an election, acknowledgements are resent as soon as in any other storm. That was tried on full links only in virtual time.

Drawn schedules did not assert the 30 s either: a planted delay of 34 s passed five runs of nine. That is [V7](V7-no-schedule-timed-the-rearming.md).

Attacked: the fix covers only the wait for a gateway's first answer. In a unit test, one report that was answered before the election brought the delay of 4 s back. Killing every node at four moments round the release left no wait over 8 s, in virtual time.
