# Deleting old reports

**Today.** Nothing is deleted by default. With a retention period, the authority exports what is past it; the cluster makes the same file
again, compares checksums, and only then puts an *expiry* for each shard in the fleet config. Every node prunes its own archive to match.

## Who deletes

| | |
|---|---|
| An entry in each shard's log | Ordered with everything else, but a seat that catches up by snapshot never applies it, and deleting is too slow to do while applying. |
| **The fleet config, and a sweep every 15 s** | Chosen. A node that was away, or was refilled by one that had not pruned yet, needs no special case. |

Seats then differ for a while, so the leader leaves expired entries out of [the comparison](state-hashes.md), and a node waits one sweep
before it acts on a new expiry. A block at or below the synced mark is never written again, or a replay would bring it back and spoil the count.

## What goes

Deleting the log's start up to some entry is simplest, but one report dated a year ahead would hold everything up, or else change a later
statement. So a block goes only if it was exported and **no query from the horizon on would read it.** The shard works that out from the
ranges of the index in which a later event's reports can lie, wrong clocks included. So where no meter has confirmed an era, its reports stay a day longer. Each revision also notes the first minute that it read, and that is kept
for every later one that is closed, since the clocks may have been in more doubt then than now. A report that comes
after the export stays until the next. A block that also holds a later report waits for that one.

Pebble keeps blocks in files of their own, which compaction does not rewrite. We feared that they would stay. With nine tenths of two
interleaved shards pruned, 100 MB became 13 MB at once (`TestPruningGivesTheSpaceBack`), since a file holds blocks of one age.

## Closed statements

[A revision is derived](settlement.md#a-revision-is-a-cut-not-a-file) from the reports, so it goes with them. Storing its records instead
would keep 7.7 MB of Parquet for each event, against about 12 MB of reports: most of the space would not come back. So the export has each closed
revision's three files, and the cluster keeps the totals and the export's SHA-256. Asked for the records, it answers 410, and never other bytes.
`prearm settle --exports` then takes them from the export that has that checksum.

The export is a zip that is not compressed, so that its bytes do not depend on a compressor. It is checked by being made again, which doubles the
reading but needs no state between the two requests. One holds at most 16 events.
