# B1451: late requests with no lease left make honest homes suspects

Open. It is what the fix for [B440](B440-a-paused-gateway-makes-suspects.md) and [K68](K68-late-requests-hold-room.md) leaves.

- **Found by** a tester of that fix, on real processes. Its author had foreseen it.
- **Symptom.** Two homes' requests were held up through a dip of 43 s, under a lease of 12 s, and arrived 90 s after it. An honest home was then suspected of `false_response`. With those requests lost, nobody was.
  In virtual time, two paused nodes made 14 suspects among 200 homes, and 122 kW of ended responses were back in the ceiling.
- **Cause.** `Account.madeBy` dates a request by what is left of its lease. With nothing left it has no date, so `Ledger.hear` takes it for new.
  A home that has a stuck sensor, and has been silent for a lease, sends just the same, and its response must be counted (promise 5).
- **Not taken.** Dropping all such requests would hide that response, and leave its home with no answer. Telling the two apart needs a request to show which reply its home has last had. No fix was tried.
- **Test.** `virtual.TestRequestsThatWaitedWithNoLeaseLeftMakeNoSuspects`, marked. It passes without the pause.
