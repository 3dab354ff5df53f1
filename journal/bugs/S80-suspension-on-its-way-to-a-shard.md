# S80: a suspension that is on its way to a shard can land after its token's revocation

- **Status.** Fixed, by [orders](../orders.md), as S63 is. `TestASuspensionAheadOfItsRevocationOnASlowLinkDoesNotLand` passes with only its mark taken off. The rest of this page is about the earlier fix, which is deleted.
- **Found by** a tester of the fix of [S63](S63-enrolment-on-its-way-to-a-shard.md), on five real nodes.
- **Symptom.** A token suspends a device. Once the order is in the audit log, the link from the fleet group's leader to the shard's is cut. The token is revoked, and the device shows as not suspended.
  The link heals a second later, and the device is suspended, in 2 tries of 3. The third was refused for another reason. With no cut, the order was done before the revocation, in 3 of 3.
- **Cause.** S63's fix names the token only in `shard/enroll`. By reading, a resumption takes the same path as a suspension.
- **Way round.** Go by the audit log, which has the order before the revocation. `prearm device resume-all` overtakes it: sent during the cut, it left the device not suspended in 5 tries of 5.
- **Fix.** `shard/suspend` names the token, as `shard/enroll` does, and the shard's leader leaves the order out if it knows that the token is revoked. That covers resumptions too.
- **Test.** `apiserver.TestASuspensionOnItsWayToAShardDoesNotLandAfterARevocation` was expected to fail, and did in 300 plays of 300. It passes with nothing but its mark changed. It was not played again on real processes.
- **Cost.** The call has another form, and the drill's thief sends that. An order that is left out gets a 503, and its line stays in the audit log. A `resume-all` can be left done in some shards only.
- **What is left.** The same gap as S63 has, on nine nodes with a cut and slow links. `apiserver.TestASuspensionAheadOfItsRevocationOnASlowLinkDoesNotLand` was expected to fail, and did in 10 plays of 10.

The newest change here, made after 5a52152, has not been attacked. It was not run again on real processes.
