# S1153: every token waits for a draft in the lane of the first that asked

Fixed.

- **Found by** a tester of S2's fix, on five real nodes with 100,000 devices, in two runs of two.
- **Symptom.** A read token had two slow downloads of records, and then asked for an event's draft. Another token had no draft after 30 s. If the first did not ask, it took 0.1 s.
- **Cause.** Callers share the work on a chart, and that began by waiting at the gate for exports, in the first caller's lane.
- **Fix.** `memo.getInTurn` shares the work only once it has passed the gate. On real nodes the draft now takes 0.2 s.
- **Test.** `apiserver.TestNobodyWaitsForADraftInAnotherTokensLane` fails without it.
- **Cost.** While the gate is full, each caller takes a place in its own lane, where one did for all.
