# Guards for the operator

Trying the commands with their defaults, and at large sizes, showed these losses and wrong answers. The choices were made by argument, except where a number is given.

## Files that a recovery needs

`backup` replaced the only backup from before a theft. `device enroll --out` replaced the credentials that `--held` needs, and `settle --csv` the records that were invoiced.

1. *Refuse if the file exists.* A nightly `prearm backup prearm.backup`, as in the guide, would then stop taking backups.
2. *Keep one earlier file.* A theft can go unnoticed for more than two nights.
3. **Chosen: keep every earlier file that differs,** named by its time and checksum. It costs disk until somebody prunes.

The other writers were read too. `init`, `restore`, `recover`, `cluster add`, `keygen`, `retention export` and `audit copy` were safe already. `sim run` deleted a real `cluster` folder
if its `--out` had once held a run, so it now marks its own. Two guesses were wrong: that `audit copy` would cut off a foreign file as a torn line, and that a user's own `scenario.yaml` looked like an earlier run.

## The authority

A command that needed the authority took the file beside the profile, where `init` leaves it. So somebody with a read-only token revoked a device.
Skipping the search only when `PREARM_TOKEN` is set would miss a token that is saved in the profile. The search is gone.

## Nothing recorded

`status --check` passed with no meter, because only the console and an alert looked. The server now gives the warning, and the console's copy is deleted.
An operator who only imports recordings already has to say so, with `clock trust wall`. It is then a notice, which needs no new setting.

A statement was closed with 600 of 600 records missing. Refusing only when *all* are missing would let one home's report through the guard. Refusing when *any* is would
make every real statement need a reason, and the reason a habit. So the fleet group refuses when over half are, unless it is given a reason for the audit log.

## Sizes

(Snapshots have since been [sent in parts](one-log.md#snapshots-in-parts), and this guard is gone.) A snapshot travelled as one message of at most 268 MB. A home with a full history takes 638 bytes, so at 480,000 homes a backup hung and an emptied node never refilled. 300,000 worked.
The hang was a retry: the mesh refused the reply, and the asker took that for a silent leader. The leader now answers with a refusal.

Streaming snapshots is the cure, and is not built. Meanwhile a shard takes 250,000 members, which leaves 1,070 bytes for each. `init` needs no check, since it plans shards of 50,000.
A larger shard still opens, and its devices can be enrolled again. If its snapshot is too large, `status` and `backup` say so.

`status` expected a storm of 0.007 s for 100,000 homes, because the fleet was founded for 1,000. It now uses the counts that the shards already send to every node.
That storm took 20 s on a few shared cores, and 14 s in a fleet founded at its true size; the new figure has not been compared with such a run. Gateways still pace homes by the founding size, which costs only time.

## Descriptors and disks

The HTTPS port kept up to 8,192 connections, whatever the limit on open files. Under a limit of 4,096, idle ones stopped the node at its next write.
Refusing to start under 16,384 would stop nodes that run today. So the port takes at most half of the limit, and only a limit under 1,024 is refused.

Every seat writes the same bytes, so one enrolment filled three equal disks of five together. A check in the state machine would make replicas differ, and a check of the
leader's own disk would miss a smaller one. So the leader asks every node within reach first. It keeps 537 MB, twice the largest snapshot, for what cannot be refused.
Reports can still fill a disk, and `status --check` fails from twice that reserve.
