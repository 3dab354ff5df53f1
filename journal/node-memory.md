# A node's memory

**Today** a node of `busy` peaks at 2.2 to 3.0 GB, where it took 3.1 to 5.1. **That misses the target** of 2 GB. Both are single runs on separate machines, of 01cb53e5 and 7561ec7a.

| found | change | gain for a node of `busy`, by arithmetic |
|---|---|---|
| Go leaves as much room for garbage as the live heap has | The room is 384 MB, or 30% if that is more | about 1 GB |
| A gateway kept an expanded key of 768 bytes for every home that it had seen. A home visits all five, so one with 7,000 homes held 45,000 keys | It keeps only those of the homes that should prefer it | up to 440 MB |
| A shard kept eight stubs of 56 bytes for each home | They are kept encoded, in about 24 | 170 MB |
| The list of fingerprints doubled as it grew | It grows by six | 110 MB, after 50 events |

**What those cost.** In a late storm the collector took about a tenth of the nodes' CPU, and expanding visitors' keys 2%. Searching the encoded stubs took 5%, nearly all of it waiting for memory, so they are fetched ahead.

## What is left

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

**Memory still grows with events:** by about 24 bytes a home for each of the first eight, and 8 for each of the next 42. It then stops, at about 560 bytes, where it stopped at 960.
The fingerprints keep a home's resent receipts from using up its quota. To be flat they would have to be on disk, and be read in a storm. We did not build that.

## A second look at being flat

**Memory still grows with the first 50 events, and no further.** We looked for a way to drop the fingerprints, and took none.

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
