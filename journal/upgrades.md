# Upgrades

**Today:** a build has a list of [formats](../internal/core/format/format.go), and writes the one in the fleet config. The operator rolls the new
build in, may roll it out again, and then commits: one entry in the fleet group's log. A shard changes over at the first entry that a leader
writes in the new format. Gateways serve every protocol that they have, and invite homes to a newer one after the commit.

## The problem

[Following our own guide](backup.md#across-versions) across a change of format left new nodes waiting for old ones for ever. The stopgap was one
number that had to match, so such an upgrade took a backup, a restore and a pause. Nothing checked that the number rose.

## When to change over

| | |
|---|---|
| each node, as it starts | replicas of one log would decide differently, and there is no way back |
| by itself, once every node can | there is a way back until the last node starts, which is just when a bad release begins to show |
| **when the operator commits** | chosen. Until then the new build is the old one byte for byte |

A shard's snapshot is in the newest format that its *log* has had, not the fleet config's. The config reaches nodes at different moments, and
replicas [compare hashes](state-hashes.md) of their snapshots at one index.

The commit asks every node for its newest format first. A node that is taken back between its answer and the commit stops by itself, as it would later.

## Homes

A request is translated at the gateway, so shards and their logs know one layout. A reply's `newer` flag invites the home; it costs no byte, and
first-release homes ignore it. A home does not keep its version on disk, and goes back to the first when nobody answers, since the
cluster may have been restored from before its upgrade.

## Testing it with no second release

| | |
|---|---|
| a flag on `prearm node` that unlocks a second layout in the cores | built first, and dropped. The "old" node held the new code, so it refused only by good manners, and we would have shipped the switch |
| a build tag or an overlay | not built. Two such builds cannot share one process, so not virtual time, and `--chaos` would need a compiler |
| **the formats as an argument of the node** | chosen. The simulator's [`next`](../internal/sim/next/next.go) adds one, and no part of a node imports it |

`next` lays out entries, snapshots and check-ins anew. It does not change what applying an entry does, nor the fleet group's JSON.
