# Dividing a report between events

The meter ends an event when frequency passes the release. A home releases by its own sensor, after a second of calm, or when a timed response is over. So one activation can last through several events.
Its report was paid whole in the first, and the others said `unplaced`. With frequency at rest on FCR-D's release, that was half of all records ([L3550](bugs/L3550-a-rest-at-the-release-unplaces-the-next-dip.md)).

| option | verdict |
|---|---|
| Join such events into one | No. Which homes ran on depends on their noise, a timed response would join half an hour of dips, and a buyer counts dips by the meter |
| Have the home end its activation at the next crossing | No. It mends nothing for agents already in homes, and a home that never saw calm sees no new crossing |
| Divide at the next event's start | No. A home that did release counts from the crossing, so two like homes would have different records |
| **Divide at the next event's crossing, by the report's points of power** | Chosen. The parts add up to the report. In four dips of 2,000 homes, each event was within 0.1% of what the homes gave |

What a home gives between the dips, while it has not released, stays in the earlier event, as it does when no dip follows.

## What had to hold

- **Placing is as it was.** A report is placed by where it began, and divided only when its records are made final. Counting a shard may be done without the points of power, so no status depends on them.
- **No time is paid twice.** An event's allowance ends at the next crossing. We first added the usual 2 s to that, and the test of liars who close events in any order gained 1.6 s of their rating. So an honest home at its full rating, dated early, can lose that error.
- **Closed statements.** Closing compares the times for which two statements pay a report, and no longer just its number. A revision from before the upgrade divides nothing.
- **No part goes unseen.** A report is a `late` stray if any of its events was closed without it, and not only the first. It is listed with all of its energy.

## What a report does not say

| figure | in a part |
|---|---|
| energy, if only the mean power was kept | by time, and the record says `divided_by_mean` |
| assumed energy | by the power under the baseline. That was wrong for 12 of 8,000 records, where a battery's baseline changed between dips. Such a part now has the most that can be its own |
| unmeasured time | the most that can be its own |
| the fallback's energy | in proportion |
| plan, share and baseline | those of the activation's first response |
| time to full power | empty in a later part |
