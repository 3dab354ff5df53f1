# Backup and restore

**Today** `prearm backup` copies each group at its own moment, while the cluster runs, into one file that is encrypted to the authority and signed by a node.
`prearm restore` makes a new cluster from it, and homes need no visit. A backup can be [incremental](incremental-backups.md). An upgrade no longer needs a backup and a restore: it [is rolled](upgrades.md).

**The problem.** Five voters survive two lost disks. They do not survive a lost site, or an operator's mistake on every machine, and
the history is what the fleet is paid by. But a restore takes the cluster back in time while 240,000 devices stay in the present:
they hold plans, versions, request numbers and keys that the backup never saw.

**Taking one.** Options, weighed by argument:

- *Copy a stopped node's folder.* With more than five nodes none holds every group, and the copy of a follower may be behind.
- *Stop all groups at one cut.* It would stall check-ins, to buy a consistency that only two things need.
- *Each group at its own moment,* through any node, while the cluster runs. We do this, and treat those two things apart. A statement
  names a position in each shard's log, so the fleet group is copied first and the shards reach at least that far. A loan is in
  two shards' books, so a restore forgets all loans.

The contents are a zip: a member for each group, then a manifest with the fleet config. Zip streams, checksums each member, cannot be
opened if cut short, and lets five nodes' folders be seeded from one member without unpacking. `prearm backup` reads the file back
before giving it its name.

**Sealing it.** It holds every home's name and reports, and at first it was in the clear: we edited one to add a token, and it restored.
It is now encrypted with age, to a post-quantum key that only the authority has, since backups are kept for years. That alone proves nothing, as every node has the public key.
A MAC under a key on the nodes could be checked only by those who could also forge it, so the node signs with its own key, and `prearm backup` checks that with no secret.
A stolen node can still sign, so each backup's digest also goes into the audit log, and `restore --audit` demands it there. Sealing runs at 705 MB/s on one core (`BenchmarkSealingABackup`).

**Restoring** makes a *new* cluster, as `init` does, on the same machines or others. We never restore into running nodes: to the
census that would be five old disks, the one thing that it cannot see.

| what the devices have moved past | what a restore does |
|---|---|
| Keys | The restored cluster makes [a new secret](keys.md), and the authority signs for its nodes. The wrong file does not open the backup, and so cannot lock the fleet out. |
| Plan versions | A grant is always above the version that the request says the device holds. |
| Plans in force that the ledger never saw | The fleet config's epoch rises. A shard that sees a new epoch raises no share until the unknown plans must have ended. |
| A node of the old cluster that comes back | The cluster id in every certificate is new, so the mesh refuses it. |

**Checked** in virtual time: back up, rotate the keys, let nine seconds of plans go out, destroy all five machines, restore, and
trip the fleet again. No version goes back, nothing overshoots, every device is re-armed, and both events have every record
(`TestARestoreTakesNoDeviceBackAndLocksNoneOut`). A real cluster of 60,000 devices with one event saved gave a 7.8 MB backup in 0.14 s (one run).

The manifest was at first compressed. A test that flips one bit in each byte of a backup found one that went unnoticed in the deflated
stream; with every member stored as it is, none does.

**What is lost** is whatever happened after the backup. Devices drop a report once it is saved, so those are gone. A device
enrolled since must be enrolled again, and gets the same id. Revocations of devices and tokens must be made again.
The new profile has a token of its own, in case the operator's is newer than the backup.

**What we cannot check** is that the old cluster is dead. If both ran, and devices could reach both, each would hand out the whole contract.

## Across versions

We followed the guide's rolling upgrade from a binary a few hours old, with 4,800 devices. The new nodes connected to the old, never
caught up, and said that they waited for three nodes which were running: "start it, or declare it stopped". A heartbeat had gained a
field, entries had been compressed and the planner had changed, and nothing marked any of it.

- *Read both forms, and write the new one once every node can.* That mends messages, but not the planner: it runs as an entry is
  applied, so two versions make different plans of one log.
- *Stop all five, and start the new version.* Each would replay its log from its own last snapshot, under the new rules, and so differ
  from the others and from what the devices were told.
- *At first we chose* one number, in the data folder and in the TLS handshake. Across a rise of it a cluster goes by backup and
  restore, since a backup is state and not a log. It costs a pause, and nothing checked that we remembered to raise the number.

Today such an upgrade [is rolled](upgrades.md).
