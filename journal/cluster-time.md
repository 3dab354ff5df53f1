# Cluster time

**Today.** Cluster time is the median of the nodes' wall clocks. A jump of clocks that the reference meter had confirmed is held back,
so all five may jump at once and nothing moves. A step that does get through is believed at once, either way, and is written in each group's
*timeline*, from which every time told before it can be corrected. Nothing keeps the highest time seen. [Placing reports](placement.md) builds on this.

**The problem.** Leases need no wall clock. Settlement does: a device dates its activation from the last time a node
told it, and the date decides which event the activation belongs to. So do delivery blocks, half hours of availability, and who was enrolled during an event.

## One wrong clock

These options were weighed by argument; only the last was built.

| | one wrong clock | without a quorum |
|---|---|---|
| The leader's wall clock | believed while it leads | works |
| The same, clamped so that it never goes back | a jump forward is kept for ever | works |
| Time committed by the fleet group | believed while that node leads, unless voted on | stops, and shards must work without that group |
| The median of the nodes' clocks | outvoted | works with any three nodes, which a shard needs anyway |

The pings that find dead peers, five a second, carry the sender's monotonic and wall readings (`internal/cluster/mesh/time.go`). A node turns each into an offset from its
own monotonic clock, and takes the median of those made in the last 5 s. A ping that was held up is dated by the sender's monotonic reading, or a node that wakes from a
pause would take its peers' clocks to be slow. A node has no time until it has heard two peers, and with fewer than three clocks it keeps the offset that it has.

## Many wrong clocks

**Our wrong guess** was that most clocks are right, and that time which never goes back is the safe kind. Having rejected a clamp on the leader's clock in the table above, we
put one on the median, in three places. But nodes share an NTP source, so they are wrong together. Three clocks that were a day fast for 2 s left every shard a day fast for good.
And when all five stepped back, time ran at half speed: an error that changes from second to second, which nothing can correct afterwards.

| option | |
|---|---|
| Follow the median both ways, and correct afterwards | Reports come right, but for as long as the error lasts blocks begin and end wrongly, tokens expire, and the meter's posts are refused as in the future. |
| Never follow a step | A cluster that started with wrong clocks stays wrong. |
| Take the time from the meter | One box with the weakest token would set the time, and some operators only import recordings. |
| Give devices a time that is not UTC, and never steps | It has the same gaps at every outage, so it needs the same record of them, and nobody can read it. |
| **Hold over, and correct what gets through** | Chosen. |

There are three sources of time: the wall clock, the monotonic clock, and the meter, whose posts tell the time if they keep pace with the monotonic clock (an import does not).

**Holding over** (`internal/cluster/mesh/steady.go`). Once the meter has agreed with a node's clock, to within 2 s, a step of over 1 s is left out of that node's vote. It is let in
when the meter sides with it, or after an hour with no word from the meter. The meter never sets the time: it only chooses between two that the node's own clock has shown.

**The timeline** (`internal/core/timeline`). Time is still wrong if most nodes start with wrong clocks, if no meter has confirmed them, or if the meter jumps with them. So every log entry carries
the meter's time and the leader's monotonic clock, and the state machine cuts time into *eras*, in each of which the error is constant. A step within a term, or across a
failover of under 3 s, is measured; an outage is not. Among eras joined by measured steps we believe the time on which cluster and meter agreed, and if they agreed on several, the one that time came back to. Failing that,
every time that either showed is a candidate, if it puts the era after the one before and before the one after. If none does, any offset that would is a candidate.
If cluster and meter may have been wrong alike just across an outage, that error is a candidate too, where it fits between the era's neighbours.
An event that the meter recorded live, and that nobody has replaced, is in the meter's time; otherwise the reports' lengths and order must choose.

An era keeps eight wrong times of the meter. A ninth ends it, with a step of zero, once it is an hour old.

The first version had neither of those two rules. Schedules with twin dips and clocks wrong by just the time between them (`TestClockSchedules`) then misplaced reports in 2 seeds of 60. The second version
let an era's neighbours overrule its own confirmed time, and in 2 of 161 a neighbour with both clocks wrong did. Now only eras in which cluster and meter agreed bound others, and a confirmed time is never dropped.

We first meant to believe the latest era. That fails when an error begins during an outage: the later step back would then shift all earlier history by its size.

| what has a time | how it comes right |
|---|---|
| a report | it names the era of the reply that dated it |
| enrolment and revocation | by the era of their log entry; in doubt, the longer membership |
| a change of contract | the fleet group has a timeline too |
| armed time | each shard keeps it by era, and [corrects it when it is read](settlement.md#availability) |
| when a shard may first lend | by the ledger's clock, which is no wall clock |

A timeline only grows at its end, and each part names its log entry, so a revision's cut fixes the corrections too.

**The alarms** are `clock_wrong` (a node's clock is over 1 s from cluster time), `meter_clock_differs` (over 2 s), and `time_stepped` (a step in the last hour that no meter has confirmed).

## What stays wrong

- While cluster time is wrong, blocks begin and end by it, and the audit log is dated by it. Neither is changed afterwards.
- If nodes and meter are wrong alike, nothing can tell until one is put right. Where nothing shows which of two times was right, armed time goes by the later to be shown.
- Such an error is carried across one outage only, and only into an era with a confirmed neighbour on each side. Through three outages in a row it can still be believed, and a report misplaced.
- If all nodes restart with wrong clocks and no meter is live, the step looks like an outage, and armed time stays in the half hours that they showed.
- With no live meter, a step that never comes back leaves both times as candidates until the next outage. That costs only reports which fit an event under each.
- A step of about 3 s can hide in a failover that is as long. The era then goes on, and a report of only a part of a dip [stays `unplaced`](bugs.md#a-step-of-3-s-hid-in-a-failover).
- A wall clock that creeps, and never steps, is one era. The alarm fires at 2 s, and reports are placed up to 10 s.

## Clocks that differ by less than the timeline sees

A difference of under 2 s counts as agreement, and one of under 0.4 s fits a dip's shape too. But 0.35 s is enough to move the fleet's power out of the band that is paid.
So a live meter times each post, and passes on the least difference between the two clocks that a round trip has proved. Each event keeps that figure, and reports are moved by it to be scored.
An imported recording has no such figure: its clock is corrected only as far as the dip's shape shows.

The same pings bound each peer's monotonic clock from below (`Mesh.Heard`), which is what lets a new leader carry leases
over from the old one. That uses no wall clock.
