# The agent's state on flash

**Today** the agent keeps its state in a ring of 128 pages of 4,096 bytes, in one file that is allocated once and then written in place ([`flash`](../internal/agent/flash)).
It syncs at every renewal, and checkpoints a running activation. The state also holds [receipts](envelope.md) for the last 42 saved reports, and in calm still fits one page.

**Problem.** A device syncs each version before acknowledging it: 4,320 times a day, for years, on an SD card, with the power cut
at any instant. The state was then some 30 bytes in calm, and up to 110 kB with a backlog of reports.

## Options

Bytes that reached a loop device under ext4 (`noatime`), counted in `/sys/block`, for a 30-byte state.

| | a save, back to back | a save, 12 s apart | a day, at the slow rate | on a full disk |
|---|---|---|---|---|
| write, sync, rename, sync the folder | 65.8 kB | 68.6 kB | 296 MB | needs a free block |
| append and sync | 16.4 kB | 16.9 kB | 73 MB | needs free blocks, and compacting |
| **a ring of pages, written in place** | **4.3 kB** | **17.4 kB** | **75 MB** | works |

The real agent wrote 16.4 kB a renewal over 14 renewals (71 MB a day), and 8.2 kB over 8 with `lazytime` (35 MB). With the disk
filled to the last block it started, renewed and took an opt-out. With the disk read-only it started, and answered a dip on its fallback.

Not syncing renewals, by reserving a range of versions ahead, would save nearly everything. But after a reboot the device would name
a version that it never took, and naming a version is the acknowledgement. We did not try it.

**Chosen:** the ring (`internal/agent/flash`): 128 pages, each record checksummed and numbered, never written over the last good one. A property test
tears writes sector by sector.

## Wrong guesses

- **"In place means one page."** The first benchmark said 4.3 kB, or 18 MB a day, and the real agent wrote four times that. Each write also changes the
  file's modification time. A tight loop shares one journal commit among a hundred saves, and a device pays for its own every time. So on
  a default mount the ring wears no less than a log. It stays because it needs no free space and no compaction.
- **"A file made in one large write is written back whole."** We made it page by page to avoid that, measured no difference, and took the loop out.

We have not measured what a card's controller makes of these writes. A card that damages other pages when it loses power, or acknowledges
a sync that it has not done, can still take the version back.

## What else had to be on disk

- **The running activation.** The device files its report at the release, so an agent killed in mid-response would have been settled as `missing`, after delivering. The agent
  now writes the report so far before the activation has grown by a hundredth, but between one reading and 8 s apart. (At first that was after 1, 2, 4 and 8 s, and then every 8 s.) It is never sent by the boot that wrote it, so the finished report can take its number.
- **Nothing, on a new card.** A blank state once started its counts from the wall clock. Now the cluster [tells it where to go on](old-disks.md).
- **The opt-out,** as an empty file apart from the ring. Cards often fail by turning read-only, and then the ring cannot be opened but the owner's wish must still be found.
