# N422: a node that is cut off says that an enrolled device does not exist

Open. No time yet.

- **Found by** a tester of nodes and disks.
- **Symptom.** One node of six was cut off, and a region was added. That node gave 404 for a device there. It was first in the profile, so `device revoke` failed.
- **Cause,** as read. `Server.served` gives `ErrNotEnrolled` for a shard that its own fleet config lacks, and `regions` gives 422. Neither asks whether the node is in touch.
  Like [N423](N423-a-node-denies-a-confirmed-token.md), [N428](N428-a-stalled-node-serves-a-revoked-token.md) and [N501](N501-a-wiped-node-denies-a-running-event.md), it needs one rule for when a node may answer.
- **Test.** `apiserver.TestACutOffNodeDoesNotDenyADeviceOfANewShard` is expected to fail.
