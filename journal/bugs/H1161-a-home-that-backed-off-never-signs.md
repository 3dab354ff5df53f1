# H1161: a home that had backed off never signed, and was locked out

Not in the product: it is of [a variant](../endorsements.md). There: - **Status.** Fixed. It was never released.
- **Found by** a tester of [endorsed replies](../endorsements.md).
- **How it showed.** On real processes, with 350,000 or 500,000 homes enrolled, 150 live ones lost their lines for a minute. Meanwhile two nodes were added, and two drained.
  Every home whose shard was then led by a new node got no plan again, for as long as the run lasted: 125 of them on leases of 12 s, and 75 on leases of 120 s. Their regions fell to nothing (promise 18). The code from before endorsements passed.
- **Cause.** A home tags a request for the seats that it knows, and signed it only from its third attempt. A large fleet is told to resend after 2 s or more, and backs off to 7 s. A request lives for 10 s, so it then has only two attempts.
  The leader found no tag of its own, and gave no answer. Only an answer ends the back-off, or names the seats.
- **Fix.** `handshake.Client` counts unanswered sends across requests, and signs from the third.
- **Test.** `handshake.TestAHomeThatIsNotAnsweredSignsHoweverShortItsRequestsLive` fails without it. The run on real processes now passes.
- **Cost.** After an outage each request is 66 bytes longer from its first send, until one is answered. A leader checks the signature only if it has no good tag.
- **Left.** When a node that has just got its seat takes the lead, each home of the shard still loses two sends, and its leader checks one signature for each.
