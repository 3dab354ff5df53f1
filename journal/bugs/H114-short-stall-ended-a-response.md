# A stall of 2.5 s ended a response

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** The link to the equipment stalled once, for 2.5 s, and 4 of 9 homes gave their response up for the rest of the dip. The documents said 3 s.
- **Cause.** The 3 s run from the last good reading, which could be over a second old when the stall began.
- **Fix.** That of [H113](H113-limit-ended-a-response-late.md): the pause between reads is 0.2 s. The 3 s still run from the last reading, since they bound how long equipment is held with no look at the owner's limits.
- **Tests.** `agent.TestAStallOfTwoAndAHalfSecondsDoesNotEndAResponse` fails without it.
- **Run again.** None of the nine real agents gave up.
- **Cost.** None beyond H113's. A stall of between about 2.7 and 3 s can still end a response. So can just over 2 s in which requests are lost rather than delayed, since each takes a second to time out.
- **Attacked.** By reading only. Nothing was found.
