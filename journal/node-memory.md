# A node's memory

A node of `busy` took 3.1 to 5.1 GB at 7561ec7a, and 2.2 to 3.0 at 01cb53e5, after the changes in this table. The target is 2 GB. Both are single runs on separate machines.
[Stubs have since left memory](#stubs-in-a-file), [comparisons stream](#snapshots) and [settling takes a quarter as much](settling-in-bundles.md). [The benchmarks](../docs/benchmarks.md) have the newest figure.

| found | change | gain for a node of `busy`, by arithmetic |
|---|---|---|
| Go leaves as much room for garbage as the live heap has | The room is 384 MB, or 30% if that is more | about 1 GB |
| A gateway kept an expanded key of 768 bytes for every home that it had seen. A home visits all five, so one with 7,000 homes held 45,000 keys | It keeps only those of the homes that should prefer it | up to 440 MB |
| A shard kept eight stubs of 56 bytes for each home | They are kept encoded, in about 24 | 170 MB |
| The list of fingerprints doubled as it grew | It grows by six | 110 MB, after 50 events |

**What those cost.** In a late storm the collector took about a tenth of the nodes' CPU, and expanding visitors' keys 2%. Searching the encoded stubs took 5%, nearly all of it waiting for memory, so they are fetched ahead.

## What was left

One node's live heap after seven dips was 1.6 GB, for about 700,000 seated homes.

| | MB |
|---|---|
| contacts, accounts and members | 510 |
| expanded keys | 225 |
| stubs | about 150 |
| the gateway's entries, of which four in five are visitors' | 117 |
| tables of positions; pair keys | 67; 53 |
| buffers that a storm has grown, and the rest | about 470 |

Half of those keys belonged to homes that had since been moved to another gateway. They are now dropped at the next renewal; that came after this run.

**Memory still grew with events:** by about 24 bytes a home for each of the first eight, and 8 for each of the next 42. It then stops, at about 560 bytes, where it stopped at 960.
The fingerprints keep a home's resent receipts from using up its quota. To be flat they would have to be on disk, and be read in a storm. We did not build that.

## A second look at being flat

**Memory still grew with the first 50 events, and no further.** We looked for a way to drop the fingerprints, and took none.

| option | why not |
|---|---|
| remember runs of report numbers, 24 bytes for each boot | A report under a saved number, with other figures, would be called saved and dropped. `TestReceiptsThatAreHeldAreNotStoredAgain` demands that it be kept |
| store an old receipt again, and let readers skip the copy | One that has been dated anew would stay under its old date too, and two events could pay it |
| fingerprints of 32 bits | It only halves them, and a forger could match one |
| the leader looks old receipts up in the archive, and logs what it found | It would be flat and safe. But after a theft each shard must first read 50 events, about 3 s, while its homes wait. Not built |

Three smaller cuts were made. They are by arithmetic, for a node of `busy`: a run at that size on one machine had not armed after 400 s, so no peak was measured.

| | MB |
|---|---|
| [pair keys](pair-keys.md) are held by position | 40 |
| a roster grows to its stated size, and not a quarter past it | 50 |
| a home's stubs grow to fit, and do not double at the eighth | up to 110 |

The fleet group's memory no longer grows with [statements](ten-years-of-books.md#twenty-events-a-day).

## Stubs in a file

Every option above changed what a shard *knows*. But to tell 50 saved reports from forgeries takes 50 hashes, so the question was only where they lie. **They are now in a scratch file, and no rule has changed.**

- A contact keeps the highest number that its home has used. A report with a higher one is new, which is nearly every report, so nothing is searched.
- Its stub is appended to one run of bytes for the whole shard, with a link to the home's last. That touches no cold memory, so the prefetching is gone. A resend finds the newest stub there.
- Outside a storm, the node merges those with the old file into a new one. A receipt that comes again after a theft costs one read of under 600 bytes for each request.
- Snapshots still have everything. So the file has no name, is never synced, and each replica writes it when it likes. If it fails its checksum the seat halts, and a restart mends it.

| bytes a home, on each replica | before | now |
|---|---|---|
| in its contact | 48 | 24 |
| after 7 events | about 170 | under 16 in calm; up to 64 while dips go on, and 512 in one unbroken storm |
| after 50 or more | 560 | the same as after 7 |

A shard also keeps up to 64 KB, however small it is. In `busy` at a twentieth of its size, the seven nodes' live heaps at the end were 534 MB before, of which stubs were 42, and 466 MB after (one run each).

**What it costs.** Merging a full shard with a full history holds it for 85 ms, and writes 26 MB, once for each event. The file sits in the kernel's cache while there is room, and each comparison reads it. An entry can now wait for a disk.
A thief who files a very high number makes that home's later reports cost one read each. Format 1 has no highest number, so it is taken from the stubs.

| also considered | why not |
|---|---|
| link every stub on disk, and never merge | Fifty reads for each request after a theft: about 200 s of processor for a node of `busy` |
| a fixed place on disk for each few homes | A storm would write to 20,000 scattered pages, beside the log's syncs |
| map the file into memory | It would still be counted as the process's, and simulated disks cannot |

## Snapshots

We had taken snapshots for harmless, since a node saves one at a time. But seats also *compare* their states each minute, and for that every group made a whole snapshot at the same moment.
Comparisons wait for calm, so the first after `busy`'s storms came just before settling, and we had put all of that rise down to settling. By arithmetic it was up to 320 MB a node, and 560 with a full history.

A shard now streams its state into the hash. For a full one that takes 16 ms and 0.3 MB, where it took 25 ms and 40 MB.

**Those that were saved, sent or restored stayed whole** [until later](streamed-snapshots.md). Saving took 40 MB for a moment. To stream it would hold the shard for as long as a slow disk takes, so we left it.
A start reads all of a node's at once: with 240,000 homes and 450 events, nodes peaked at 0.9 to 1.1 GB as they started.
Since then the stubs' room is made in one step. Restoring a full shard allocates 100 MB and takes 80 to 93 ms, where it was 172 MB and 114 to 125 ms.

## The peak with a site lost

`busy` peaked at 1.9 GB, and at 2.4 with a site lost. `experiments/peak-heap` takes the largest node's heap profile each second. We played a million homes in 100 regions on one machine, on seven nodes of 2 cores, through three of `busy-site-loss`'s dips.
The site died in the second storm, and came back 27 s later. The largest heap was not in a storm. It was **when the site came back**, and the survivors sent it the log.

| at that moment, at 60aa2047 | MB |
|---|---|
| contacts, members and accounts | 494 |
| expanded keys | 245 |
| entries that were read for the returning nodes; the calls that carried them | 132; 98 |
| the gateway's entries | 111 |
| tables of positions | 64 |
| all else that was live, with some settling | 340 |
| room for garbage, at 30% | 445 |
| the rest of the process | about 230 |

| change | gain by itself |
|---|---|
| A device's name, program and tags have a list of their own, so its contact and its member have no pointers. A contact is three cache lines | 735 to 679 bytes a home, or 40 MB. A collection of 14 full shards takes 15 to 18 ms, where it took 52 to 62 (`BenchmarkCollection`) |
| With that to pay for it, the room for garbage is 256 MB or 20%, and not 384 MB or 30% | about 180 MB, by arithmetic |
| A leader lets go of entries once they are in a call, and does not hold both until the answer | up to 130 MB, by the profile |

**Wrong guess.** We expected the pools of a storm's buffers to be the bulk, since they only grow. They and the scratch were under 70 MB.

We first tried a room of 192 MB or 12%, without the third change. The peak fell from 2,262 MB to 1,739. The three storms took 5.0, 8.4 and 8.7 s, against 6.3, 7.6 and 8.2, and one home had not finished when the run ended, 17 s after the last release.
That is one run each, and may be noise. But the target did not need so little room, so we gave some back.

With all three changes, the peak fell from 2,246 MB at 232a20b9 to **1,888** at 76394aa3, and the largest heap was in a storm. The storms took 6.0, 10.4 and 11.1 s, against 6.6, 7.8 and 8.7, and five homes had not finished after 21 s.
Other tenants took 123 core-seconds from that run, and 65 from the older commit's. But the storms with a site lost were slower in both pairs, so a cost is not ruled out. In virtual time, which has no processor, they take 9.6 to 10.1 s either way.

A third set had four dips, the last three with the site lost. Each row is one run, in order.

| | p99 waits, s | peak, MB | a node's cores in the first 8 s | core-seconds taken by other tenants |
|---|---|---|---|---|
| 76394aa3 | 6.2, 8.5, 8.9, 8.5 | 1,937 | 0.42 | 86 |
| 232a20b9 | 5.4, 8.6, 8.1, 8.1 | 2,292 | 0.38 | 11 |
| 76394aa3, with the old room for garbage | 4.8, 7.9, 8.2, 8.1 | 1,946 | 0.34 | 9 |

So the other changes did not slow a storm, and met the target by themselves, narrowly. With less room, storms with a site lost were slower in all three sets, though two of those runs were disturbed. **The room is 384 MB or 30% again.**

| not done | why |
|---|---|
| keep 32 bytes of each key, and not 768 | Expanding one costs as much as sealing a message, in a storm |
| one copy of a program's name | It saves 12 MB. Go's `unique` keeps global state, which a core may not |
| bound the bytes in flight to a peer, over all groups | Raft has read the entries by the time that the line could refuse them |
