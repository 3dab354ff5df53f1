# O92: a contract that was refused left later homes with no fallback

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes with no fault. The fix of C30 brought it in.
- **Symptom.** A contract of a tenth of the share got a 422. Of 400 homes that were enrolled 20 s later, 320 had no fallback, for good.
- **Cause.** A smaller contract first puts its limit in the shards' logs. Nothing took that back if it was then refused, or given up.
- **Fix.** A shard enrols no newcomer while such a limit is in doubt. The enrolment waits for the next fleet config, which says whether the contract was set. After 5 s the leader makes a next one itself, just like the last.
  A contract that is only slow is then checked again. This needs nothing of the request that set the limit, so it also holds if that node has died.
- **Test.** `apiserver.TestARefusedContractTakesNoFallbackAway` fails without it. C30's tests pass unchanged.
- **Run again.** The tester's script, on real processes: every home has its 250 W.
- **Cost.** The first enrolment after a smaller contract has failed takes 5 s longer. The fleet group has a new command, and a shard's refusal has another form.
- **Attacked,** on real processes. The first case holds. A client that waits under 5 s was shut out for good: that is [O130](O130-impatient-enrolments-shut-out.md).
  Four streams of enrolments ran against shrinking contracts, and against refused ones with no pause. Every enrolment succeeded, in up to 10 s, or 12 s with syncs of 400 ms.
  With such syncs, 14 of 15 valid contracts were set, in three runs, and one got a 503 after 10 s; before the fix 6 of 6 were. Most of those that should have got a 422 got a 503. With syncs of 200 ms all were answered within 4.1 s.
