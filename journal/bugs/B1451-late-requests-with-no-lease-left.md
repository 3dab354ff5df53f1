# B1451: late requests with no lease left make honest homes suspects

Fixed: such requests make no suspect. They still hold room for a lease, which is safe. It is what the fix for [B440](B440-a-paused-gateway-makes-suspects.md) and [K68](K68-late-requests-hold-room.md) left.

- **Found by** a tester of that fix, on real processes. Its author had foreseen it.
- **Symptom.** Two homes' requests were held up through a dip of 43 s, under a lease of 12 s, and arrived 90 s after it. An honest home was then suspected of `false_response`. With those requests lost, nobody was.
  In virtual time, two paused nodes made 14 suspects among 200 homes, and 122 kW of ended responses were back in the ceiling.
- **Cause.** `Account.madeBy` dates a request by what is left of its lease. With nothing left it has no date, so `Ledger.hear` takes it for new.
  A home that has a stuck sensor, and has been silent for a lease, sends just the same, and its response must be counted (promise 5).
- **Not taken.** Dropping all such requests would hide that response, and leave its home with no answer. 
- **Fix.** A claim with no lease left counts against a home only if it follows a reply. That reply answered a claim that was already false, so this one was made in known calm.
  A request already said as much, nearly: it carries the nonce until it is answered. The device now also sends that when news or a release replaces an unanswered request, so the protocol gains no field, and released agents are covered but for that case.
- **Also weighed.** An option for the time since the lease ended would date the request, and free the room too. But the ledger forgets a grant's times at the first request after its lease, a reboot leaves nothing to count from, and a wrong date there would break promise 5.
- **Cost.** A liar with no plan can avoid being named by always sending its nonce. It is believed no more than before. A stuck sensor is named only once its home hears replies.
- **Tests.** `virtual.TestRequestsThatWaitedWithNoLeaseLeftMakeNoSuspects`, `shard.TestClaimsWithNoLeaseLeftMakeASuspectOnlyAfterAReply` and `device.TestAnUndatedClaimSaysWhetherItFollowsAReply`.
