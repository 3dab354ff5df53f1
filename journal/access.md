# Who may do what

**Today.** Whatever a token can do can be undone, and the rest needs the off-line authority. A node takes a fleet config only when three
nodes offer it, [its own seat being one](state-hashes.md). The audit log is a hash chain in the fleet group's history. [The threat model](../docs/security.md) has each claim and its test.

**The problem.** A review stole each secret in turn, against five real nodes. One node's identity put an administrator's token on
every node within a second, with no audit entry, and it could not be revoked. An `administer` token could add nodes and drain ours. An `operate`
token could push its tracks out of the audit log. The choices below were made by argument, except where a number is given.

The old security page made three claims that were false:

| it said | in truth |
|---|---|
| Adding a node cannot be done without the authority. | A token added nodes, and homes were sent to their addresses. The authority only made their identities. |
| Only a majority of the devices could lie that no dip is running. | The vote counted requests, so about 480 homes outvoted 240,000. |
| A replay draws "one small datagram for another". | The reply was 3.4 to 4.3 times the size, and outside the rate limit. |

A fourth, that changes go into the audit log, was true only of the last 50,000, and not of a fleet config from a peer. None had a test. Now a claim with no test fails the build.

## Getting a fleet config to a node

1. *Only from one's own Raft seat.* Most nodes of a large cluster have none, and a new one needs the fleet config to learn that it has.
2. *A certificate signed by three seats.* It can be relayed, but a node that was away must then follow a chain of them through every change of seats. The chain has to be kept
   for ever, and the keys of nodes long removed can still sign a fork of it.
3. *Signed by the authority.* Seats move by themselves, and contracts change daily, so it could not stay off line.
4. **Chosen: three peers offer the same bytes.** Every node already offered its fleet config to every other, so the receiver only counts. An honest node offers
   only what was committed, and any node that the authority has certified may offer it, so no history is needed.

A node with an empty disk takes two: after three disks of five are lost, only two nodes can tell it anything. It costs that a node which reaches only two others
keeps its old fleet config, and that a cluster with four empty disks cannot be refilled from the fifth by itself.

**Our wrong guess** was that this closed the hole. Reading what else one peer is believed about, we found five more ways:

| one peer could | now |
|---|---|
| answer a command with any fleet config, which the asker adopted | the answer has only a version, and the asker waits for its quorum |
| send the leader any command, under any name | it must forward a token's secret, which the state machine checks |
| stop any node, by saying that it was removed | three must say so |
| tell waiting seats to accept a loss | decisions are not passed on; the client calls each node |
| have a shard revoke every device | a shard takes that only from the fleet group's leader |

## Proving the authority

- *A bearer pass signed by the root.* The operator uses it just when a node has been stolen, and the client tries the nodes in turn: the thief would be handed it.
- *A signature on each request.* The leader would have to work out the command again from the request, and guard against replays.
- **Chosen: a TLS client certificate,** made in memory for each command. A node that sees it gains nothing. The proof cannot be passed on, so a node
  answers 307 and the client goes to the leader.

## Undoable, or the authority's

Reinstating a revoked device looked kinder than fetching the authority. But a statement leaves out the devices that were revoked at the time, so undoing
one would change a closed revision's records, and its fallback may have been given to another. So revoking needs the authority. Closing a statement is weekly work, so it stays with `operate`, and can be reopened.

Revoking tokens one at a time loses a race with a thief who makes them, so a reset is one entry. A thief can also hold a request open across it, so the token is checked again where the command is applied.

Expiry deletes nothing, and is judged at each use. We had thought of pruning expired tokens in the log; clocks a year fast for one second would then have ended them all.

## The audit log

The ring was part of every snapshot: full, it made one 583 kB and 86 ms, against 0.7 kB for the rest. Now the state holds the last entry, and the others are blocks
of the fleet group's history, which seats and backups already copy. A log that is never cut can fill a disk, so a node lets each role make ten changes a second.

The chain has no key. A key would sit on the nodes, beside the log, so it would stop nobody who could edit one. What shows an edit is a copy elsewhere.

## The browsers' root

The nodes' root must never expire, and must allow hosts that are not yet known. A second root would mean a second certificate on each node. Instead the same name and key are
certified again, for two years and the present hosts. Only browsers get that one. A test checks it with Go's verifier. By hand, Chromium loaded a node's page under it, and refused the same node under one made for another address.
