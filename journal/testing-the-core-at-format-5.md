# Testing the core at format 5

**Today** splits, moves and enrolments in storms, replaced nodes and wrong clocks have been played under faults on real processes, with FCR-N sold throughout. Five bugs came of that and of reading:
[N5000](bugs/N5000-a-future-tally-keeps-others-from-the-export.md), [N5001](bugs/N5001-a-fast-clock-drops-coming-fcr-n-sales.md), [N5002](bugs/N5002-a-new-shards-homes-are-in-old-events.md), [N5003](bugs/N5003-tallies-resent-after-a-theft-earn-nothing.md) and [N5004](bugs/N5004-a-disowned-share-of-fcr-n-is-not-free.md).

## What held

The homes were a client written from the protocol's page. All that they and the operators sent and got back was judged afterwards.

- **Eight runs, on five or seven nodes, had 228 faults.** Nodes were killed, paused, rebooted, cut off, wiped and rolled back, and three were replaced as stolen. Seven runs had splits, and moves in dips.
- None of about 25,000 saved reports was lost, and no version went back. No answer of capacity passed what homes had acknowledged. At most 104.5% was in force for dips, and 102.0% of FCR-N.
- One run moved nodes to new addresses, and had unplaced records, which was known. It also led to N5002.
- With one or two wrong clocks, every saved tally was in its record. With all five up to half an hour out, every report was still in its event. Tallies were not judged there, since the checker went by cluster time.
- A scenario with simulated batteries, splits, 35 moves in dips and a wrong clock kept every promise.
- A home that offers FCR-N and takes no plan does not hold up others' moves.

The checker also flagged five minutes of the history, for figures above the true ones. The history is sampled every 4 s, so we did not count that as a bug.

## Leads

All are from reading, and none was played.

- **No lying node was played under FCR-N.** One that gives homes a false time should cause N5000, and leave their tallies unpaid.
- **A move after a theft.** `holdsNothing` ignores hidden power, so a silent home can reach a shard that keeps no room for the thief's plan.
- **A full tape.** While 8 MB of the long trace wait to be filed, the live meter's posts are confirmed and left out of it. A large import, or a meter's token, could keep it so.
- **An import that contradicts calm seconds** is accepted and ignored, since only samples near dips are compared.
- **Under a wrong cluster time,** the almanac may file the meter's readings of clocks under the wrong hour. Old logs would turn to gaps once the meter has thinned its own.
- **After a step of cluster time,** a liar can date tallies by either era, and so earn twice in one quarter-hour.
- **A home that offers or tallies more FCR-N than its rating** is cut to it, and is not named as a suspect.
- **A shard whose lease begins a new series while the fleet group is away** renews no continuous plan until that is back.
- A backup in the middle of a split was not restored.
