# Incremental backups, and restoring on each node

## The problem

Every backup held all of the history, and a restore wrote five copies of it on one machine. With 240,000 homes a backup was 55 MB after one event, and 785 MB after 49.
For ten million homes we estimated 160 GB more each year, and 830 GB written by a restore.

## What an increment leaves out

A group's history only grows, so an increment has each group's whole snapshot, and the blocks from the earlier backup's last one on.
Whoever takes a backup cannot read one. So the seal has, in the clear, each group's last block by its index and hash. The manifest has the same text, and a restore compares them.

| how to know that the earlier history is still the group's | result |
|---|---|
| the index alone | Wrong after a restore or an accepted loss, when the same index holds other reports |
| a hash of all blocks up to it | Our first design. Retention changes that hash, so a fleet that exports each day would only ever get full backups |
| **the same cluster, the same epoch, and the very same last block** | Chosen. The block covers the seconds between a loss and its epoch. A group that fails the test is copied whole |

An increment names the earlier file by its digest, under its own signature. So the audit log's word for the newest file vouches for the chain, and files are found under any names.
Reports that retention has deleted can come back from an earlier file. The restored config still says that they have expired, so they are deleted again.

It is off by default: the guide tells operators to delete old backups, and that would break a chain unnoticed.

**What is left.** The snapshots are whole each time, 230 bytes a device. Groups are still fetched one after another, through one node.

**Attacked** by a second reader, by reading: a group that is whole in the middle of a chain, a last block that retention has deleted, a backup written over the one that it follows, and a shard that is added meanwhile. None loses a report.

## Each node restores its own part

| option | result |
|---|---|
| run `restore` on every node | The authority would be on every node, and each run would found another cluster |
| seed one seat of each group, and let the others refill | Not built. The census rightly refuses a group with four empty disks |
| **a ticket for each node** | Chosen |

The authority decides everything once: the new cluster's id, its config, and the revocations to repeat. A ticket has those, and age's key for each file of the chain. It opens no other backup, and is deleted once it is used.
A node that starts before its ticket is redeemed is only an empty node.

**The price.** `restore --tickets` checks the files' signatures, but it is each node that finds out whether its groups decode.
