# Snapshots that stream

## The problem

Snapshots travelled in parts, but were made, saved, received and restored whole. A node that started read all of its shards' at once, and then held their stubs until it filed them five seconds later.
With 240,000 homes and a full history [it peaked at 0.9 to 1.1 GB](node-memory.md#snapshots).

## Saving

A snapshot is written to a *draft*, and is then synced and renamed as before. A leader's parts go to a draft as they arrive. A start deletes any that are left.

The file begins with the state's length, and one checksum covers that and the state. But the length is known last.

| option | |
|---|---|
| encode twice, the first time only to count | The very same bytes, but it holds the shard 16 ms longer. Not built |
| read the draft back for its checksum | It would vouch for whatever the disk returned. Not built |
| a new layout, with the length at the end | A second reader, for good. Not built |
| **pad the three numbers to ten bytes each, write them last, and join the two checksums** | Chosen. One reader takes old files and new. The state's bytes and the messages are the same |

**The shard is held while the kernel takes the bytes,** which is why we had left this. It is not held for making the file, or for any sync. Once writes have taken 100 ms in all, the rest waits in memory, as all of it used to.
A single write that hangs makes a leader step aside, as one of its log does.

## Restoring

| option | |
|---|---|
| let `wire.Reader` refill itself from a stream | Every check-in passes through it, and we expected its buffers to escape to the heap. Not built |
| map the file into memory | Simulated disks cannot, and it still counts as the process's |
| **decode from a window, and try a piece again with a longer one if it runs out** | Chosen. The decoders of members, contacts and accounts are unchanged |

A piece that is tried again must start afresh. The homes' readings did not, since they add to a sum. So a test restores a shard with every size of window, and demands the same memory as from the whole.
Stubs go straight to the scratch file, and stay in memory only if it cannot be written.

The checksum is worked out as the file is read. If it is wrong, an error comes in place of the last bytes, so no machine and no follower ever gets to the end of a damaged snapshot.

## Measured

Five real nodes on three busy cores, with 60,000 homes in three shards and 50 events. The builds ran in turn on the same folders (`experiments/jobs -stages restart,refill`).

| | whole (24a32279) | streamed |
|---|---|---|
| a restarted node's peak, MB | 279, 207, 207 | 107, 108, 107 |
| until it is back, s | 1.78, 1.79, 1.79 | 1.78, 1.78, 1.78 |
| an emptied node's peak as it is refilled, MB | 294, 289, 287 | 173, 181, 187 |
| until it is back, s | 2.90, 2.92, 2.92 | 2.93, 2.94, 2.93 |

A node with 4,800 homes takes about 60 MB. Here is each change by itself, for one full shard with a full history (`BenchmarkStubs`):

| | whole | streamed |
|---|---|---|
| saving: allocated, MB | 40 | 0.3 |
| saving: the shard is held, ms | 26, 23, 24 | **37, 32, 36** |
| restoring: allocated, MB | 100, and the file | 39, which is the shard itself |
| restoring: ms | 95, 84, 84 | 88, 86, 82, with the stubs filed |

So a snapshot holds its shard half as long again. They are put off in a storm.

## Still whole

- The fleet group's, and any of format 1.
- A shard's in a backup, one shard at a time, since a change of leader starts it again. `prearm restore` holds all that it amends.
- The one that a seat's leaver gives its heir.
