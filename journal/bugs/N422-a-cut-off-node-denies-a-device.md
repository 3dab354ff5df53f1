# N422: a node that is cut off says that an enrolled device does not exist

Fixed.

- **Found by** a tester of nodes and disks.
- **Symptom.** One node of six was cut off, and a region was added. That node gave 404 for a device there. It was first in the profile, so `device revoke` failed.
- **Cause.** `Server.served` gave `ErrNotEnrolled` for a shard that its own fleet config lacked, and `regions` gave 422. Only ten routes, by name, first made sure of that config.
- **Fix.** The list is turned round (`apiserver/current.go`). Every route now makes sure of the config, unless it is named as needing no quorum. It takes the word of the fleet group's leader.
  If that has not come in a second, it goes on only if too few nodes may hold a newer config for one to be in force, which is the rule that a backup had.
- **Cost.** Most calls commit one more empty entry of the fleet group. While that group has no leader, a read of devices takes a second, and fails if three nodes are out of reach.
- **What failed.** Asking first for enrolments, edits and suspensions too. The leader works those out itself, and `TestARelayedChangeIsNeitherRepeatedNorCalledRefused` showed that they then no longer got through a one-way cut. They ask only before a refusal.
  Demanding the leader's word for every other change stopped them all while its last config was disputed (`TestStatesWithNoMajorityRaiseAnAlarmAndAreKept`).
- **Test.** `apiserver.TestACutOffNodeDoesNotDenyADeviceOfANewShard` and `TestACutOffNodeAnswersNoReadThatNeedsAQuorum` fail without the fix.
- **Attacked.** With pauses, on real processes. Each of seven nodes missed a new token, a revocation and a new region, and was asked as it resumed. In 27 rounds none denied the token or the region, or served the revoked token on a route that needs a quorum.
