# Availability is recorded, and has revisions

## The problem

Capacity is invoiced from `prearm availability`. Each answer was worked out afresh from the shards' summaries, so a later one could be lower, with no sign that anything had changed. Three marked tests showed it:

- [C160](bugs/C160-availability-falls-after-a-late-static-contract.md) and [C220](bugs/C220-a-finished-half-hour-falls.md): the earlier answer was right, and the later bound is only looser. In C220 a lowest floor of 1,000 W became 100 W.
- [O151](bugs/O151-availability-falls-on-disowning.md): the earlier answer was wrong, and must fall.

## The options

| option | result |
|---|---|
| Finer summaries in the shards | Built twice, and each only narrowed the fall. A span for every minute cured C160, but took 838 bytes a half hour in each shard, against 29 |
| Freeze a half hour when it ends | Not built. C160 falls within a running one, and a frozen figure would go on billing disowned devices |
| Keep the highest answer | Not built. It is no lower bound after a correction, and a corrected clock would bill the same time in two half hours |
| **Record every answer, with what it rests on** | Chosen. The record only rises. If what it rests on has changed, and a figure is lower, a numbered revision begins |

The fleet group's leader asks every shard, commits whatever would change the record, and then answers from the record. It serves one reader at a time, since figures gathered before a disowning must not be added after it.
Across a change of leader, the command carries the record's count of additions from before the shards were asked, and is refused if that has moved.
Each minute the leader also records the last two half hours that have ended. An unchanged half hour adds no command.

## Noticing a correction

This was the hard part. The first version kept a checksum of each span's era and offset, and the total of static time. It passed the three tests. A second reading found three faults in it, and each is now a test.

| first version | fault | now |
|---|---|---|
| A checksum of the offsets | A meter's next reading can move a date by a millisecond, and so can asking for a longer period. A new era changes the sum too. Each would pass for a corrected clock, and let C160 and C220 through under that name | The time counted, grouped by offset. It is corrected only if over a second of it has gone, or its offset has moved by over a second |
| The total of static time | Two declarations that move ten static minutes leave the total alone, so the record would go on overstating | The static ranges. Any that is new, within time counted under droop, is a correction |
| A lowest floor once all but a second is covered | An answer in the last second would be kept for good, though the floor then fell | None until the shard's time has passed the end |

Offset and length alone were not enough. A clock that is an hour ahead puts time in a half hour which later comes in truth, with the same offset and more length. So each group also names its first era.

One wrong guess showed only on a cluster: the product was compared before the clock, and a linked clock got the cause `product`, since the link moves what was sold as well.
The clock now comes first. For that, droop time which static has cancelled is still counted in the datings.

## What it costs, and what is left

- A read of a running half hour writes one entry. Readers queue, and one that has waited 8 s for its turn or for a shard gets an error.
- The record is in the fleet group's snapshot. It is bounded at 36,576 revisions, about 25 months. By arithmetic that is up to 7 MB of JSON before compression.
- A date that moves by under a second is taken for noise, so a mean can then be too high by about one part in 1,800.
- A shard that has forgotten time, in a restore or an accepted loss, cannot be told from one whose clock was corrected. The cause is `clock`, and the earlier revision stays.
- A restore takes the record back with the rest of the books, and at first a revision's number could then be used again. Later revisions of earlier half hours are now numbered from the cluster's age in seconds, as events are, so two restores of one backup differ too.
  A half hour that was over an hour old at the backup keeps its number until its figures change. To renumber those too would have been tighter, since a clock's correction in the forgotten time may have raised one. But it would have put a new revision on every half hour that was ever invoiced.
- A half hour over an hour old is revised when it is next read, not at the moment of the correction.
