# S63: an enrolment that is on its way to a shard can land after its token's revocation

- **Status.** Open.
- **Found by** a test of the fix of [S61](S61-enrolled-after-the-revocation.md), which a tester of the operator's tools had found.
- **Symptom.** The fleet group's leader checks the token, and sends the enrolment to a shard. The link holds that message up, the token is revoked, and the roster shows no such device.
  Then the link heals, and the device is enrolled. The audit log has the enrolment, before the revocation.
- **Cause.** A shard knows no tokens, and a message cannot be called back.
- **What failed.** S61's fix checks before each try, and gives up a try within 250 ms of the token's end. Neither stops a message that has left.
  Not tried: the call could carry the version of the fleet config that was checked, and a shard's leader with a later one could refuse it.
- **Way round.** Once all nodes are in touch, list the devices that were enrolled since the theft again.
- **Test.** `apiserver.TestAnEnrolmentOnItsWayToAShardDoesNotLandAfterARevocation` is expected to fail.
