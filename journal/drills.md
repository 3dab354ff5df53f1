# The drills

Today: a stolen token of each role, a stolen node and a stolen backup are each rehearsed in virtual time, on 200 homes through three
dips (`sim/virtual/drills_test.go`). `audit.TestTheGuidesDrills` runs the guide's own commands against real nodes, under the checker.
The drills were written by someone who had not written the defences, and found what [bugs.md](bugs.md) lists from "A thief's devices" on.

## The problem

Each defence had a test, and each test made one move. A thief makes several. A long lease can be undone, and so can a false device; together
they left 6% of the contract armed, with an hour to wait. So a drill's thief tries everything that its role allows, and the drill demands that it did harm.

## Freeing a false device's share

| option | |
|---|---|
| Let no token lengthen the lease. | It takes away an honest change, and a false device that claims to respond outlasts its lease. |
| Free the share at every revocation. | A real home that is revoked is not told, and keeps its plan. That would break promise 5. |
| **Let the authority say that the device was never ours** (`--disown`). | Chosen. Only the operator can know it, and the audit log records it. |

## Who may change the roster

Any node used to ask a shard to enrol or suspend, having audited it first, or not.

| option | |
|---|---|
| Redirect the caller to the fleet group's leader, as for the authority. | Clients drop the token when they follow a redirect to another host. |
| Have the shard check the token. | A node that has seen one could still skip the audit log and the limits. |
| **Relay the request to the leader,** which checks, audits and acts. | Chosen. One node now does this work for all; it returns only ids and fallbacks, so credentials are still built where they were asked for. |

We weighed these on paper, and measured none.

## What a drill leaves out of the verdict

- The checker knows only the devices that a host played. So the thief's devices are taken out of the statements, and the capacity that was reported
  while they were enrolled is not judged.
- A stolen node's own replies break `version`, `saved` and `overshoot`. The drill demands that they do, and that it ends: within two leases for the first two.
  We expected the same of the third, and were wrong. A load that the thief's plan shed stays off for up to 45 s after the release, and no shard counts a plan that it never granted.
