# A restore must not undo a revocation, or succeed on what cannot run

## The problem

A review restored a backup from before a revocation. The revoked administrator's token worked, and made a new token. The revoked device was a member again.
The only guard was a line of advice. `recover` and an accepted loss in the fleet group forget revocations in the same way.

The same review restored a backup of commit 4872d94, which also says "format 1". `restore` succeeded, since it only copied bytes, and the nodes then blamed their disks.
`--nodes` took a file with other regions, and ignored them.

## Tokens

| option | verdict |
|---|---|
| Warn | The revoked token works until someone reads the warning |
| Drop every token, as after a theft | Safe, but the meter, Prometheus and each operator need a new secret in the middle of a disaster |
| Drop those that the audit copy shows as revoked | The copy is optional, and may be behind. It is done too, but is not enough |
| `restore --keep-token NAME` | An accepted loss has no such command, and the bridge takes no new flag |
| **Keep them, refused, until the authority confirms each** | Chosen. One rule serves all three disasters, and no secret has to move |

A recovery from three or more disks is treated the same, since one of those may be old.

## Devices

The same rule would keep every home off its plan until the operator acts, to stop a few whose harm their ratings bound. So devices stay members, and `status` is degraded until the roster is confirmed.
The audit copy is the only record of the forgotten revocations. `restore --audit` applies them to the shards' snapshots, so such a device is never heard. `device confirm --audit` applies them to a running cluster,
which also serves `recover`, an accepted loss and a backup that the bridge restored.

- A repeated revocation takes the index of the shard's *next* entry. With the snapshot's own, it could change a closed revision that was cut there.
- Revocations from before the backup are repeated too, since the audit log has one before its shard does.
- With `--stolen-since`, later revocations are only named. A thief that led the fleet group could have written them, and a revocation is for good.
- A device's id comes from its name, so another fleet's log could revoke our homes. The copy must name the backup, or begin as the cluster's log does.

**Limit.** With no copy of the audit log, nothing but the operator knows which devices were revoked.

## Decoding

`restore` now decodes the manifest strictly, each snapshot, and each block of reports. A failure says that the backup is undamaged, and names no disk.

Nothing in a folder's `owner.json` or fleet config tells 4872d94 from the release: the fields that the config gained are left out when zero. Its shards' snapshots and entries do differ.
So before the program becomes the bridge, it tries one shard's snapshot, or, if there is none yet, its first entry. Opening a log writes to it, so that is done on a copy in memory.

On the cluster that 4872d94 recorded, its backup, a folder with snapshots and one with only logs were each refused, and the checksum of all files was unchanged. The release's recorded cluster still restored and recovered.
A node that holds no shard's seat is not recognised.
