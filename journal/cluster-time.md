# Cluster time

**Today.** Cluster time is the median of the nodes' wall clocks. A jump of clocks that the reference meter had confirmed is held back,
so all five may jump at once and nothing moves. A step that does get through is believed at once, either way. Nothing keeps the highest time seen.

**The problem.** Leases need no wall clock, and [nor do reports](ties.md). Delivery blocks, the expiry of tokens and the audit log do, since they cannot wait for a correction.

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

Time is still wrong if most nodes start with wrong clocks, if no meter has confirmed them, or if the meter jumps with them. So what can wait is [put on the meter's trace](ties.md) when it is read.

| what has a time | how it comes right |
|---|---|
| a report | it names the era of the reply that dated it |
| enrolment and revocation | by the era of their log entry; where that is loose, the longer membership |
| a change of contract | the fleet group has a timeline too |
| armed time | each shard keeps it by era, and [corrects it when it is read](settlement.md#availability) |
| when a shard may first lend | by the ledger's clock, which is no wall clock |

A timeline only grows at its end, and each era names its log entry, so a revision's cut and its ties fix every date.

**The alarms** are `clock_wrong` (a node's clock is over 1 s from cluster time), `meter_clock_differs` (over 2 s), and `time_stepped` (a step in the last hour that no meter has confirmed).

## What stays wrong

- While cluster time is wrong, blocks begin and end by it, and the audit log is dated by it. Neither is changed afterwards.
- If nodes and meter are wrong alike, events are stated at the wrong time of day until the recording is replaced. Their reports are still the right ones.
- Where no meter has read a node's clock, armed time stays in the half hours that cluster time showed, as far as the order of the log allows.

The same pings bound each peer's monotonic clock from below (`Mesh.Heard`), which is what lets a new leader carry leases
over from the old one. That uses no wall clock.
