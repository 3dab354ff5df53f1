# The drills

**Today** a stolen token of each role, a stolen node and a stolen backup are each rehearsed in virtual time, on 200 homes through three
dips (`sim/virtual/drills_test.go`). The same thieves (`sim/thief`) also attack five real node processes under 1,000 homes, and there the operator's steps are
the guide's own commands, read from its text (`sim/audit/drills_test.go`; `.ci/run drills` takes 85 s). The checker judges both.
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
- A stolen node's own replies are held only to the envelope. The thief records them, and [the cluster's are held to every promise](../internal/sim/check/README.md#when-a-node-is-stolen).

## Plans that no ledger saw

The drill used to excuse every broken `version`, `saved` and `overshoot` until a deadline, whoever had broken it. That hid two faults of the cluster's own.
After the shut-out it refilled its shares beside the thief's plans, which were still in force. And above the version that it counts to, it could grant one version twice.

| option | |
|---|---|
| Begin a new epoch, as after a restore. | No share is raised for a lease and 50 s of calm, though most homes are back in seconds. With short leases that misses the limit of two. |
| Have homes drop their plans at the word of a theft. | A home cannot tell the thief's plan from a true one, and a running response must go on. |
| **Count each home at its rating until it says what it holds** ([ledger/theft.go](../internal/core/ledger/theft.go)). | Chosen. Room comes back home by home. A silent home, or a liar, counts until it has had time to return and the grid has been calm. |

We weighed these on paper. With the third, 97% of the contract was armed about 10 s after the last step, with leases of 12 s (one run, on real nodes).
