# A report is placed by a clue, or not at all

## The problem

A home that boots in a dip and loses power in it sees neither end. A home whose sensor has stuck sends the same bytes at any time. While the first had to be paid whenever only one event fitted it, so was the second
([B11](bugs/B11-false-trip-settled.md), and `TestRebootSchedules/6100020` in one order). Three guesses had narrowed that: by the best guess at its date, by its depth, and by a false trip just before.

## The options

| option | result |
|---|---|
| A fourth guess | B11's page proves that none can tell the two apart |
| Leave such a report unplaced unless its whole date is in the event, and delete all three guesses | 87 lines out and 5 in. It failed reboot schedule 4100081, whose sound reports the checker still demanded. By reading, it also pays a shallow false trip that saw one end, which the rule of depth had caught |
| **That, with order as a clue, and the rule of depth kept** | Chosen. Both schedules pass in orders 1 to 3 |

Promise 10 now says so. On each side, the report needs a date inside the event, or a neighbour with a shape that is placed there. A date from a round trip that leaves over 0.5 s of doubt is held to the same.

The checker works this out from the boots, the losses of power and the replies. It still demands a report that clues put inside the event. It has also become stricter: it used to excuse paying an undated false trip, and now fails that if the trip surely saw neither end.

## Cost

A sound home that had power for only the middle of a dip, and heard no time near it, is not paid. Its record says `unplaced`. Three such homes can stop an export, as any reports in no event do.

A false trip that saw one end, has a loose date, and is as deep as some part of the dip of its length, is still placed. Nothing in it differs from a sound report.

## Two homes on fallbacks that "had plans"

In `TestHarshSchedules/6200005` the checker said that two records of `fallback` should have been `delivered`. The first guess was that settling had chosen the wrong checkpoint.
The histories show otherwise. Each home crossed with a plan of no share, and turned to its fallback when the lease ended in the dip. Two old disks then sent a checkpoint each, from before the turn and from after it, and both had no energy.
The record followed the later, which is true. The checker knew a later checkpoint only by its greater energy. It now also knows one with equal energy that names the activation's last plan, and still fails a record that goes back to the earlier.

The same schedule later raised another false alarm. A home sent its whole report, of 17,871 J, and lost power 20 ms later. Two old disks then sent checkpoints of 4,076 and 11,646 J, and the record had the second.
A print in the shard showed that it heard only those two, so the record was right. The checker had ignored every fuller checkpoint once a whole report had been *sent*. It now ignores only one that counts beyond that report.

## Dips that graze the trigger

Sensors' noise trips most homes in a dip to 49.81 Hz, which is no event. The list of those reports stopped at 10,000, with no way to ask for the rest, and the checker left the rest unjudged.

| option | result |
|---|---|
| Ask for the largest limit, 250,000 | Two such dips pass that in a fleet of 240,000 |
| Halve the period until it fits | One dip's reports share a second |
| An offset | A report that arrives between two pages repeats or hides another |
| **A key: device, log entry, number** | Chosen. Each page reads the whole period, and holds two pages in memory, so the client asks for 100,000 at a time |

Twenty dips to between 49.799 and 49.815 Hz, with 1,200 homes and 10 mHz of noise, made 4 events and 12,074 strays in virtual time. All were listed and judged, and the summary now gives their number.

## A revocation in the silence before a dip

The promise check had the meter away from 88.9 to 98.1 s, a device revoked at 94.5 s, and a dip from 95.2 s. A revision made at 98.7 s, before any home had reported, gave that device a `missing` record. Later revisions were right.
Settling now refuses while such a device has a record and most of its shard has not reported. It gives that up a minute after the event's end, so that homes which never report block nothing. The live chart is still drawn, since it keeps no revision.
The test plays that order of events in virtual time. The check's own run was not played again.
