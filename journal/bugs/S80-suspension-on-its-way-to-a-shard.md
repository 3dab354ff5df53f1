# S80: a suspension that is on its way to a shard can land after its token's revocation

- **Status.** **Open.**
- **Found by** a tester of the fix of [S63](S63-enrolment-on-its-way-to-a-shard.md), on five real nodes.
- **Symptom.** A token suspends a device. Once the order is in the audit log, the link from the fleet group's leader to the shard's is cut. The token is revoked, and the device shows as not suspended.
  The link heals a second later, and the device is suspended, in 2 tries of 3. The third was refused for another reason. With no cut, the order was done before the revocation, in 3 of 3.
- **Cause.** S63's fix names the token only in `shard/enroll`. By reading, a resumption takes the same path as a suspension.
- **Test.** `apiserver.TestASuspensionOnItsWayToAShardDoesNotLandAfterARevocation` is expected to fail. It did in 300 plays of 300, and in 15 under `-race`.
- **What failed.** No fix was tried, for lack of time. `shard/suspend` could name the token too. That changes the protocol, and would leave the same gap as S63 has.
- **Way round.** Go by the audit log, which has the order before the revocation. `prearm device resume-all` overtakes it: sent during the cut, it left the device not suspended in 5 tries of 5.
