# A few homes' reports made gateways ignore other homes' resends, until leases lapsed

- **Status.** Fixed.
- **Found by** `prearm sim run --chaos=4 --expect-recovery`, on real processes. Four of 4,000 leases lapsed half a minute after the last fault, and one home had no plan at the end.
  That home had sent 16 packets in 19 s to a healthy cluster, on a line that loses 8% each way.
- **Cause.** A gateway that is over 250 ms behind [leaves a resend](../resends.md) to the gateway that was asked first. Here the sites were 80 ms apart, and hostile homes sent reports all the time.
  So every gateway was in a storm for good, and about that far behind with no queue at all. A home that is re-arming sends every other resend back to its first gateway, but one that is renewing sends only the fifth.
  It had two real tries in 6 s where it thought that it had seven, and six in a lease of 24 s.
- **Fix.** A renewal is never deferred. A storm has few of them, so this costs it next to nothing. (`gateway.TestALateGatewayServesTheResendOfARenewal`)

Packets sent until a reply came, in that scenario's first minute with no dip and no fault. One run each, of about 42,000 requests:

| packets | 4 | 5 | 6 | 7 to 9 | 10 or more |
|---|---|---|---|---|---|
| 7561ec7a | 1,056 | 307 | 82 | 15 | 0 |
| ca37c7ab | 1,126 | 475 | 685 | 104 | 6 |
| with the fix | 603 | 63 | 28 | 7 | 0 |

The rule is as old as 7561ec7a, but fired far less there. We did not trace why gateways came to be late more often.

**Wrong guesses.** First we took it for bad luck on a lossy line, but 16 losses in a row have a chance of one in 10¹³. Then we blamed the rule that a resend's reply is never longer than the resend,
since replies have grown. They still fit. The peak at six packets, and the gateways' own count of deferred packets, gave it away.

**Not chosen.** Deferring only when the queue is long, and not merely old, would also quicken a small fleet's storm on slow links. But a starved node has a short queue and a long wait, and is where deferring gains most.
