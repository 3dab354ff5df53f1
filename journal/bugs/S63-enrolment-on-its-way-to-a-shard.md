# S63: an enrolment that is on its way to a shard can land after its token's revocation

- **Status.** Fixed, by [orders](../orders.md): a revocation is confirmed only once the shards have taken what its token had ordered. `TestAnEnrolmentAheadOfItsRevocationOnASlowLinkDoesNotLand` passes with only its mark taken off. The rest of this page is about the earlier fix, which is deleted.
- **Found by** a test of the fix of [S61](S61-enrolled-after-the-revocation.md), which a tester of the operator's tools had found.
- **Symptom.** The fleet group's leader checks the token, and sends the enrolment to a shard. The link holds that message up, the token is revoked, and the roster shows no such device.
  Then the link heals, and the device is enrolled. The audit log has the enrolment, before the revocation.
- **Cause.** A shard knows no tokens, and a message cannot be called back.
- **Fix.** The call names the token, and a config that had it. As the shard's leader puts the enrolment in its log, it leaves it out if its own config is later and lacks that token.
  The version alone would not do: any run of other changes could then keep enrolments out.
- **Test.** `apiserver.TestAnEnrolmentOnItsWayToAShardDoesNotLandAfterARevocation` was expected to fail, and passed 48 plays of 48 with nothing but its mark changed. It was not played on real processes.
- **Cost.** The call `shard/enroll` has another form.
- **What is left.** A node confirms a revocation once three nodes have it, and waits a second at most for the others that it can reach. So on nine nodes, with a cut and slow links, a shard's leader can get the enrolment first, after a list that lacked the device.
  `apiserver.TestAnEnrolmentAheadOfItsRevocationOnASlowLinkDoesNotLand` was expected to fail. A plain partition, and delays of 0.6 to 1.2 s, did not show it.
  Not tried: a list of devices could wait until the shard's leader has the fleet group's last config. It would then need that group's quorum.
- **Way round.** Once all nodes are in touch, list the devices that were enrolled since the theft again.
- **Attacked.** By a tester, on five real nodes. An enrolment that was held on a cut link through the revocation did not land, in 3 tries of 3. A suspension did: that is [S80](S80-suspension-on-its-way-to-a-shard.md).
  No sound enrolment was refused: 55, each with a token just made, all succeeded beside 146 other tokens made and revoked, and a slow link.
  By reading, a caller cannot choose the hash or the edition. A stolen node that leads the fleet group can leave them out, and is no stronger than before. A token that expires on the way is not refused.
