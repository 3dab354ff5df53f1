# The planner decides one device at a time

**Today** the [`planner`](../internal/core/planner/planner.go) decides a device's share as it checks in, from the ledger's running totals. It aims at 102% of the shard's budget, or at 104.9%
during [a hand-over](hand-over.md) and [while load is being restored](fresh-power.md). Under 101%, whoever checks in fills the gap. Otherwise duty is evened out, and switched loads take turns over 10 minutes.

Its [limits](../internal/core/planner/limits.go) are safety, and its [preferences](../internal/core/planner/preferences.go) choose within them.

**Problem.** Offers drift (15% of what is armed is stranded in 10 minutes), and after an event many change at once. The
plans must stay between 97 and 105% of the share, while old and new versions overlap.

## Options

From [`experiments/rollout`](../experiments/rollout), as a percentage of the share. Duty is the part of its available
energy that a home had armed, from the 10th to the 90th percentile.

| rule | deliverable, 72,000 devices | at 2,000 | duty | back at 97% after batteries fall 60% |
|---|---|---|---|---|
| plan once, then renew | 78.9 to 102.0 | 75.8 to 102.0 | 0 to 100 | never |
| solve the whole region every 60 s | 98.0 to 102.0 | 91.1 to 109.1 | 35 to 65 | 46 s |
| whoever checks in fills the gap | 100.9 to 101.0 | 100.0 to 101.5 | 0 to 100 | 1.1 s |
| **the same, and even duty when there is no gap** | 101.0 to 101.7 | 100.3 to 105.0 | 43 to 56 | 1.0 s |

**Chosen:** the last. It needs only running totals, so it runs inside the log's state machine, and every replica makes
the same decision. Ours held a 2,000-device region at 100.2% or more through 10 minutes of drift over a lossy network,
with batteries' duty from 44 to 52% (`TestTheReserveHoldsThroughDrift`).

## What we changed from the spike

- **A surplus rule.** The deadband (15% of an offer) is wider than a cut of a fifth in the budget, so by the spike's rule
  batteries would never hand a loan back. Over 103%, each device comes down to its even part with no deadband. In the
  shard's tests a shrink settles in 13 s or less.
- **Recall is bounded.** The spike told *every* device with spare power to come back in 1 s while there was a gap, which
  is a second storm, and an endless one when the ceiling is what blocks. Ours recalls twice the gap's watts.
- **After a storm, the next check-in is spread over the whole period.** With the usual ±25% nobody would come for 15 s,
  and a gap that opened then could not be filled.
- **No cut by choice while a device's load is still off.** Its old share stays in the ceiling, so a cut would lower the
  floor and free nothing.
- **In a scarce fleet, batteries that offer their ratings are filled first,** since [a long dip drains the others](restoring.md#a-thief-who-wants-the-fleet-to-let-go-at-once).
- **The rota is 10 minutes,** not 20, so that a ten-minute run gives every switched load a turn.

## The droop staircase

A switched load gets one of 30 thresholds, 10 mHz apart, and the ledger keeps its sums at each. We considered a budget
for each level, but in a small region a level's budget is less than one heater. Taking the earliest level that keeps the
staircase under its line fails too, on paper: the line grows as loads join, so early levels are never filled. A load
takes the *emptiest* level that keeps the staircase under the line of the switched loads' expected part. In a
4,000-device region the sum is then never more than 1% over the droop line or 3.5% under it, at any millihertz.

## Tiny regions

A gap waits for the next device with power to spare, and among 40 devices that takes seconds, in which a second load can leave.
So in a shard of under 400 devices, those with power to spare come more often: every 2 s at the most. Runs that fell more than
one rating under 97% went from 1 in 60 to none in 60. That alone proves nothing; we took it because it shortens the window tenfold.
It costs those devices up to ten times the writes to flash, and a region whose one car is a quarter of its share can still fall short.

Under droop there was a real fault. When a load with a deep step leaves, the staircase is as steep as before, so batteries find no room under the
line, and the gap stays. Now, during a gap, a load of over 3% of the budget moves its step down until they have room. From 1,800 runs of 13 minutes
with 40 plainly written homes, counting only while they offer 110% of the share:

| | runs that fell a rating under 97%: static, droop | time under 97%: static, droop |
|---|---|---|
| before | 2, 83 | 0.7%, 7.7% |
| a load of over 15% of the budget is asked last | 0, 34 | 2.0%, 10.3% |
| **large steps move down in a gap** | not affected, 2 | not affected, 0.9% |

With whole clusters in virtual time, 3 of 216 such regions fell that far under droop, and then none. We did not aim a rating above the share, though promise 5
allows a region that: it allows the fleet nothing, so the room would have to be borrowed from regions that are using it.

**Two at once.** A charger withdraws its offer a whole lease before it must stop, and its plan used to end at once. In a region of 120 homes one charger is 8% of the share, so a second
within the second that it takes to refill is a fall of over one rating under 97%. Now a large share that is withdrawn while a gap is open stays for one more check-in.
We believe that this is what once failed `TestScenarios/gb-ordinary`, but could not make that fail again. In 48 such regions with restless homes, the closest came within 1.0% of the limit before, and 3.2% after.

**That failure is not explained.** We know that one run at 640010d left a region under 97%, with every promise kept. Its history was not kept, so we do not know by how much, for how long, or why.
It did not come back in 64 runs at that commit, nor in 36 replayed orders of goroutines there. Nor has it since, in 30 orders and in 300 seeds of `TestSmallRegionsStayWhole`, which has only the three smallest regions.
Those seeds also pass without this rule, so nothing shows that it was the cure, or that the failure cannot happen today. If it does, it can now be replayed.

## Tiny shares

A battery that is running out offers less at every check-in, and was replanned all the way down to 1 W. A least *share* would starve a fleet that has
sold little of what it has. So an *offer* under 200 W gets nothing, unless there is a gap or the floor needs it. Over four scenarios, changes to a share
of under 50 W fell from 4,370 to 125, and all changes to a share by 6%.

## The first heaters on a line

A step's level depends on how much load the planner expects. It took that from the offers so far, so as a region started it expected heaters to fill in for batteries that had yet to be heard.
Their steps were then too steep, and the line was full with the region at 94% until they next checked in. `TestSmallRegionsStayWhole/7` showed it once, and a trace of its grants showed why.
While over a tenth of the homes hold no plan, only the loads' quota is now expected. With heaters heard a second before batteries, the worst of ten seeds went from 95.3 to 98.3% (`shard.TestTheFirstHeatersLeaveALineToTheBatteriesThatComeLater`).
