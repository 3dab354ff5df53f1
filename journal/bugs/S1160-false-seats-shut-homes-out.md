# S1160: a stolen gateway shut homes out by naming false seats

Not in the product: it is of [a variant](../endorsements.md). There: - **Status.** Open in part. It was never released.
- **Found by** a tester of [endorsed replies](../endorsements.md).
- **How it showed.** On real processes, a stolen node that led nothing passed on true, endorsed replies. It changed only `seats`, to name one follower five times, and `resend`, to 7 s.
  In four leases of 12 s the reserve fell from 61 kW to 21 and 24, in two runs. It came back once the node was replaced. Without the lie it stayed at 61.
- **Cause.** Neither field is endorsed. The home then had no tag for its leader, and [never signed](H1161-a-home-that-backed-off-never-signs.md), so no true gateway could answer it either.
- **Fix.** That of H1161. A home also signs at once if a seat is named twice, so in a cluster of five nodes no false list costs it anything.
- **Test.** `handshake.TestAHomeThatIsToldOfOneSeatTwiceSignsAtOnce` fails without it. On real processes the reserve now stays at 61 kW.
- **Still open with six nodes or more.** The thief can name five that leave out the leader. The home then loses two sends, which may take 14 s, so a short lease can lapse. `handshake.TestFalseSeatsCostAHomeNoSend` is expected to fail.
  With seven nodes, the reserve stayed between 44 and 57 kW of 60 on leases of 12 s, and lost nothing on leases of 120 s.
  Seats are the gateway's word, since a shard's state does not hold them. A home could sign until a second gateway has named the same ones. That was not tried.
