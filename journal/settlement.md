# Settlement

**Today** a revision of a statement stores only a place in each shard's log and the totals up to there. Its records are worked out again from the archived reports whenever
they are asked for, and are the same bytes from every node. Each shard sums its own availability. [Where the work is done](settling-on-the-leaders.md), [the meter's trace](meter.md), [placing reports](placement.md) and [retention](retention.md) have pages of their own.

## The problem

An invoice needs exactly one record per device per event, the same from whichever node is asked, years later. But reports
arrive late, the meter's trace arrives in any order, and 300 events of 240,000 records a year must not weigh on the storm.

## A revision is a cut, not a file

We could store each statement's records, or derive them whenever asked. Stored, one revision is 27.6 MB of CSV (7.7 MB of
Parquet) that would pass through the fleet group's log; derived with no anchor, the bytes would change with every late report.

So a revision stores only a place in each shard's log, and the totals up to there. Any node reads the shards up to those
places and folds the reports again. The totals are checked on every export, which would catch a shard that was restored from
an older backup. Logs grow with every check-in, so it is the totals, and not the places, that say whether anything has changed.

Measured on one machine of 32 cores, shared with other work (load average 90 to 300), over three runs:

| | 240,000 records, all reported | 2,400,000, all missing (one run) |
|---|---|---|
| make a revision | 0.4 to 0.8 s | 1.1 s |
| CSV | 0.7 to 1.1 s | 2.2 s |
| Parquet | 0.6 to 0.9 s | |
| a node's peak memory | 413 to 491 MB; 395 to 483 without exports | 822 MB on the exporting node; 623 to 685 on the others |

The larger column has no reports to read, so it is a lower bound. Memory stays flat because three shards are read at a time.
The 20 Hz series costs little: a straight line is added by noting only its two ends, in integers, so no order of adding changes a byte.

## Exports and the storm

We ran two dips a minute apart. During the second, ten simulated consoles streamed and polled, and one export followed another.
The p99 wait, in ms:

| | first dip (no load in either) | second dip |
|---|---|---|
| exports at full speed | 2278 loaded, 1899 not | 2737 loaded, 2141 not |
| exports give way | 1350 loaded, 1757 not | 1879 loaded, 1526 not |
| exports give way | 1074 loaded, 1249 not | 1416 loaded, 1379 not |

We wanted onlookers to add under 10% to the wait. These runs show 28%, 23% and 3%, but the first dips, which should be equal, differ by 16 to 30%.
**The target is not shown**, and needs a quiet machine.

We had guessed that bounding the number of exports would be enough. But one export is three shards' worth of work at once, on a node
that is also a gateway. Devices that check in during a dip say that they are responding, which gives some seconds' warning of the storm,
so while a hundredth of the fleet says so, an export reads one shard a second.

## The trace

Keeping only events does not work: a stay at 49.84 Hz at the end of one import becomes an event when the next arrives. The meter keeps
samples, finds events afresh in whatever stretch an import touches, and forgets a sample only when nothing that is still to come
could make it matter. A property test imports a trace in shuffled and repeated pieces, and compares the events with those of the whole.

A snapshot with 30 noisy events of four minutes was 218 kB with every 20 Hz sample, and 95 kB with five a second plus those that move an event's
bounds. We chose the second, and thin as samples come in: thinning later would change a series after it had been exported. Ten years
of 300 events, each with three revisions, made a snapshot of 8.2 MB in 0.6 s, when it also held every half hour's availability. The samples take about 7 MB of memory a year.

[Taking it in](meter.md) has how the work is bounded, and how a wrong recording is replaced.

## One home

A shard cuts each report to the rating, but a home can send many. So a record's energy is cut to the rating times the event's length plus 2 s,
and each tick of the series takes only one of its reports. We first took 2 s for every event. But a sensor with 5 mHz of noise is sure of the release
only near 49.86 Hz, which a slow recovery reaches seconds later, so the allowance follows the trace, up to 6.2 s. It is stored in the revision.

A shard is read in pages of 8 MiB, and a reader keeps only the first thousand or so of a device's reports. Leaving a device out keeps its record,
with the reason, since there must be exactly one. The list is part of the revision, so earlier ones do not change.

## Names

A name gives an id in each region, so no shard can see that another region has it. Asking the other regions first leaves a race, and a lock with
a timeout breaks when a node pauses. Enrolment already commits to the fleet group for the audit log, so that entry now claims the names too.
At 2.4 million names that adds 16 MB and 0.2 s to a snapshot, and 10,000 more are claimed in 14 ms. A claim stays if its enrolment then fails.

Public keys are claimed in the same entry, since one key could be enrolled under two names. Each is kept with its name, so that an enrolment can still be repeated. That brings a snapshot to 51 MB and 0.56 s,
and a claim to 44 ms, on a busy machine. Taking the id from the key would have needed no register within a region, but a device is looked up by its name, and two regions would still not see each other.

## An event whose end was not measured

If the meter fell silent in a dip, the event was never over, so its statement could not be closed, and no later report could be exported. The operator could only invent readings, or erase an event that homes had delivered in.

- *End the event at the gap, by itself.* A recording usually turns up, and a statement that closes unnoticed would be wrong by an unknown amount.
- *Let the operator give the end.* That is an invented reading by another name.
- **Chosen:** closing takes a reason, and the statement and the audit log name the gap. The score covers only what was measured. A home's energy is held to its rating through the gap too, or
  an honest home would have been paid for 6 s of a dip of 40 s. The price is that a liar may claim its rating for the gap, which is why that counts for an hour at most.

## Wild samples

| option | |
|---|---|
| a median of five, as in devices | At 1 Hz it loses a dip of two seconds, and it moves every nadir. |
| a least time under 49.8 Hz | It loses a real dip that only grazes the trigger, and some devices do answer those. |
| filter in the reference agent | Imports would still have spikes, and the books would not show what the meter read. |
| **pass over what no grid can do** | Chosen: a leap of 50 mHz down and one back up, with at most 75 ms from the first low sample to the last. |

The rule must give the same answer after thinning, so it counts no samples, and both ends of a leap are kept. A leap at the very end of the
trace is doubted until the next post, or a live spike would use up an event's number. Our first rule also doubted a low sample that came after
a gap; the property test showed that thinning makes such gaps. Two wild samples at 10 Hz still make an event, as 200 ms would trip devices.

## Availability

The first plan was for the fleet group's leader to sample the floors. That cannot keep "never more than the floor was": a dip
between two samples is missed, and while the fleet group is away, armed time is lost. Instead each shard integrates its own floor,
entry by entry. Between entries the floor can only fall, so what is left of it at the next entry held all along.

At first the fleet group's leader copied those sums into the books. But a copy cannot be corrected: time that a wrong clock had
put in the wrong half hour stayed there, and time that waited for the meter's word was dropped at an outage. Now the sums stay
in the shard, one for each era and half hour, and are corrected when they are read, as reports are. By their encoding that adds about
0.4 MB a year to a shard's snapshot. The price is that reading availability needs every shard.

A corrected sum can lie in two half hours. Sharing it by length would overstate one of them, so each gets the least that the
sum's lowest and highest floors allow. With a steady floor that loses nothing.

## The score

We expected a fleet that is at full power 0.3 s after the crossing to score well. By the 2021 method it earns nothing: in the storm
above its worst error was 19 to 27%, for being ahead of the band. With that penalty taken out the error was under 2%. We believe, but have
not verified, that later versions of the method dropped it, so a statement gives both scores and leads with the strict one.
