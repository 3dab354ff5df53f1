# Placing reports

**Today.** A report with a good date is in the event that the date lies in. Any other starts with a list of the dips that its bounds in time and its length fit, and the device's
other reports rule some out. If all that are left are in one event, it is placed. Otherwise the record says `unplaced` (`internal/core/settlement/place.go`).
[The index](placing-index.md) has since changed what this page says of depth, of the poll, of how far a statement reads, and of closing.

**The problem.** A report had one date or none, and belonged to the event within 10 s of that date. A home that rebooted twice while cut off sent no date: 1,579 saved reports in one long cut were settled
as `missing`. After a month off line the date was 13 to 130 s out, and claimed to be exact. And [cluster time](cluster-time.md) could be wrong, which [ties](ties.md) now deal with.

## Options

These were weighed by argument; only the last was built.

| option | |
|---|---|
| A wider window | Events can be 5 s apart. It trades missing records for wrong ones. |
| A real-time clock in each home | It is one more clock that can be wrong, and the cheapest boards have none. |
| Send the crossing's age, and let the shard date it | A request is resent unchanged for 10 s, so every date would be that vague. It does nothing across a reboot. |
| Match the crowd: move each cluster of dates onto the nearest event | It needs no record of the clocks, but a home's record would depend on other homes' reports, and in a small region on a few liars'. |
| **Bounds for each report, and constraints among one device's** | Chosen. No home's report moves another's. |

## What a device says

| it has | it sends |
|---|---|
| a fix from the last 33 minutes | the date, its era, and its uncertainty: half the round trip, and 500 ppm of the time since. It gives one for each recent era |
| an older fix | the same, but only after the next reply, and by the overlap of the two fixes. A dip an hour before a month's outage ends is known to 2 s; one in its middle to 11 minutes |
| no fix in that boot | the last time known before, which is on its disk, plus its uptime; and the time of the boot in which it next heard one |

It adds the dip's depth, whether it missed the start or the end, and with a poor date or a new era, the gap since its previous report. The time on disk costs no write, since every renewal already makes one.
A storm's report grew by 5 bytes, and a reply by 1.

Drift is taken at the protocol's bound, and not estimated. Interpolating between the two fixes would usually be right to a second, but a crystal follows the weather, and "usually" would place some reports wrongly.

## What settlement does

A *dip* is what a sound device would see of an event, if its sensor may be 25 mHz out and 0.4 s early or late: a span for the crossing, one for the release, and a range of depths. On a steep dip that fixes the length
to about 1 s, and on a slow one it is as loose as it must be. A report's *option* is the span in which its crossing must lie to be of that dip. Between two reports of a device lies a least distance (the first one's length) or a
known one (the gap, or two dates of one era). One pass forwards and one backwards narrow the options, which for a chain is all that passes can do.

That holds across boots only if [one disk can have held both](bugs/H721-a-card-put-back-is-paid-in-another-event.md). A dip is seen from [the home's own band](bugs/H723-an-unwidened-home-is-paid-in-another-event.md).

A faulty sensor can make one dip look like another, so times come before shapes. An undated report must leave room for the later ones whose gaps are known, even those that fit nothing.
If a known gap contradicts two reports' options, those without a good date lose all of theirs, but for a whole dip whose date allows one event, and the passes are made again. A faulty sensor whose story contradicts nothing is believed, unless a well-dated report has [shown its error](bugs/B271-scored-outside-its-own-date.md).

A good date is not checked against the shape, so a home with a biased sensor is still paid by its own readings. A date that the ties leave over 0.4 s wide needs the shape to fit, or else must lie wholly in one event.
A date that misses an imported event by up to 10 s is placed only if it is of a whole dip whose shape fits, so a false trip beside an event stays out of it.

Within its event, a report is aligned with the nearest dip that its shape fits, as far as its date's uncertainty allows. At first that was done only if just one dip fitted, and only 16 dips of an event were told apart.
Homes that had been cut off for 14 minutes of a flapping frequency were then scored up to 0.4 s late. Now the events around a revision share 32,768 dips, which is usually 250 or more for each. Beyond that a report keeps its date.

A report that fits several events makes the record `unplaced` in each. One that fits none does so in events within 30 s of its date. A record that holds another report keeps that one's status.

**Bounded work.** A revision is placed among the 64 events on each side, and a report that could lie beyond them is left unplaced. Those that were looked at are kept in the revision, usually just its own, so its bytes
do not change with the trace. The archive indexes a good date by its minute, and a vague report by when it was saved: an event reads the minutes round it, as each era told them, and the vague reports saved between then and the cut.
If any report's date alone does not place it, the shard is read again for ten minutes more each way, since the device's other reports may rule events out.

## What it cannot know

**A dip in a hole of the trace.** Every hole that is long enough to hide it is one more option for a poorly dated report, so it stays unplaced until the missing trace is imported.
Holes count from the meter's first sample on, and a gap of under 30 s is not one.
An event that is already running when a hole ends may have begun anywhere in it, so a report from the hole's last hour makes the record unplaced.

**A clock that the meter never read.** Its dates lie anywhere between the eras on each side. All of that time is read. If most homes' shapes [agree on its error](bugs/B271-scored-outside-its-own-date.md), that dates them all. Otherwise a report that fits several events in it is `unplaced` until the operator [links the clock](ties.md#how-it-works).

**A recording whose clock was wrong.** Nothing compares the clock of an imported recording with the cluster's, but a shard's reports together can show that it was out. If most of those at the event's time have another shape, they are of another dip, and
their records are made `unplaced`. If more records are missing than hold a dated report that fits, settling searches the shard's whole archive, a page at a time. Reports with this event's shape and no event of their own then make their records `unplaced`, if they
outnumber those that fit, and are not [outvoted](bugs/B305-one-sensor-outvoted-a-shard.md) by the others from the same time. We do not always search, since nearly every shard misses some home. If most dates are only a little out of step with the recording, they are moved to fit it. If [another offset fits the homes' reports better](bugs/K18-a-clock-is-out-by-the-time-between-like-dips.md), they are `unplaced` too. None of this ever places a report.

**A statement that was closed by a wrong clock.** It stays the same bytes, so it may hold a report that now belongs to a twin event. Closing therefore replays each closed statement that could have
placed one of the revision's reports, and is refused if they share one. The error names the statement to reopen. Leaving the report out of the second statement would have kept the false one, and made the true one wrong.
That check runs on a node, before the command is committed, so two statements that were closed at the same moment both passed it. The command now names how many closings its node had seen, and the log refuses it
if there has been another. The node then checks again. Doing the check in the log would have needed every shard's reports there.
