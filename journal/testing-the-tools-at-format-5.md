# Testing the operator's tools at format 5

A tester tried backups, restores, exports, upgrades and `cluster replace` just after format 5 was opened, on five real nodes on one machine. The old release was 0.3.0.

## What broke

Three bugs come of one thing: a backup copies the fleet group first and the fleet config last, and ordinary work goes on in between.
They are [L5200](bugs/L5200-a-booking-in-a-backup-erases-past-fcr-n.md), [L5201](bugs/L5201-an-export-in-a-backup-loses-homes-energy.md) and [L5202](bugs/L5202-a-price-set-in-a-backup-is-backdated.md).
Two come of full disks: [L5203](bugs/L5203-the-commit-fills-every-disk.md) and [L5204](bugs/L5204-a-failed-restore-node-leaves-its-folder.md).

## What held

Each of these was played once.

- **An upgrade in the middle of a sale of FCR-N.** Statements' files and the log's earlier seconds were the same bytes before, in the bridge, and after the commit. The sale stayed armed, and tallies covered its whole quarter-hour. The log had a gap while nodes restarted.
- **That sale's money** was the same after `cluster replace --stolen`, an export, and the restore of a chain of three backups from format 4 into format 5.
- **`cluster replace` round an upgrade.** A dead node was replaced, and the commit came as soon as its heir answered. Two more were then killed and replaced, and the other two lost their disks. A closed statement kept its bytes.
- **A backup between the commit and the switch,** after which the fleet group's leader was killed three times. The upgrade finished. That backup restored and switched by itself, and an incremental one that followed it restored too. The five revisions that were compared, of 31, kept their bytes.
- **Moves both ways, a revocation, a removal and a suspension during a backup.** After the restore each device had its region and its state, and an earlier event had the same records.
- **An interrupted `restore`** ignores SIGINT, and finishes.

## Untried leads

- `recover`, and an accepted loss in the fleet group, can also adopt a config that is newer than the log. By reading, L5200 to L5202 follow there too.
- A home was moved away and back during a backup. After the restore, `device confirm` began to move it away again. We did not watch that to its end.
- `Revision.Surviving` takes any gap with an era inside it for format 1's, if the revision has stored files. A shard's loss after a later upgrade might then hide a stray.
- A signed directory has at most 16 KiB, and `cluster add` changes the topology before it signs. A fleet of well over a hundred nodes was not tried.
- A `restore` that is killed, or loses power, removes nothing. Nodes were not started on such folders.
- Nothing is settled while an upgrade stores its statements, at over half a second each for 100,000 devices. Years of history were not tried.
- Not tried: a backup whose command or node is killed, which an earlier tester played at format 4, and the limits of regions, blocks and moves together with an upgrade.
