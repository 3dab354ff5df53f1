# What new seeds find: forced gaps, and a few unforced ones

**Today** a borrower repays its lenders evenly, a shard that is back from a lapse arms at once what nobody can have taken, and a leaver checks in three times as often.
The aim was that 100 new seeds of each family pass, with their limits unchanged. **That is not met.** The checker, the drawings and the marks are as they were.

## The problem

About one new schedule in fifty failed, nearly always for a shortfall. Five that had failed were never kept, since they still did. At acb28086 all five failed again under order 1.

| schedule | cause | now |
|---|---|---|
| Site 5100007 | [V1672](bugs/V1672-a-shard-in-the-minority-cuts-before-it-renews.md): live homes were left to lapse, and counted as silent | mended, and kept |
| Site 5100020 | that, and [uneven repayment](#repaying-evenly) | mended, and kept |
| Product 5300008 | [V1671](bugs/V1671-a-short-response-is-offered-for-a-long-plan.md): free room was filled only after two cars had dropped out | mended, and kept |
| Emptying 8820021 | [three moves in a row take too long](#where-a-moves-time-goes) | passes under two orders of three |
| Emptying 5300015 | the same | fails |

Those that still failed were at first left out of CI. They are now kept with the others, [under marks](bugs/V3007-schedules-that-still-fail.md).

## Repaying evenly

After a dip, a borrower's ceiling shrinks only as its loads come back. It gave each freed watt to the first lender in its list.
In Site 6200003, two shards came back together at 113 s, and each was owed 35 kW of its 50.

| armed, of 50 kW | south at 120.5 s | west at 120.5 s | the worse of them, beyond what the checker allows at 124.7 s |
|---|---|---|---|
| in the order of the list | 18.0 | 50.5 | 11.3 kW, under order 1 |
| **by what each is owed** | 30.9, under order 2 | 32.6 | nothing to 2.5 kW, in six runs |

The fleet gains nothing, and the first lender is now whole later. But the 97% is asked of each region. What is left is [V1190](bugs/V1190-a-dip-as-a-takeover-ends.md), which the takers' responses force.

A taker could also have its loads restored sooner, since the lender has none to restore. By arithmetic that would return this loan in 13 s and not 17, before load came back at over 2.5% of the contract a second. It was not built.

## Where a move's time goes

In Emptying 5300015, zones are 80 ms apart, and homes check in every 4 s. From the homes' histories:

| step | took | now |
|---|---|---|
| the request, and the order to stand down | 1.5 to 2 s | the same |
| the home's next check-in | up to 5 s | the same: nothing can call a home |
| each further check-in, while it waits for others to take over its share | 3 to 5 s | 1 to 1.7 s |
| release, adoption and the new route, each by an order or an entry | about 3 s | the same |
| its first check-in at the new shard | up to 5 s | up to 2 s |

| | before | **leavers check in at a third of the period** | and small ones may leave down to 98% |
|---|---|---|---|
| the third move of 5300015 ended, under order 1 | 98.1 s | 93.4 s | 92.3 s |
| the same under orders 2 and 3 | | 93.3 and 94.0 s | 93.3 and 94.0 s |
| 112 of 400 homes stood down, at the default period | 44.8 s, and 99.0% at the least | 28.6 s, and 98.7% | |

The last column gained too little for a second rule. The cost of the first is up to three times the check-ins, from the leavers alone, as in a hand-over.

That schedule wants the region armed at 98 s. Its first move waits for a load that is off until 69.7 s, and the operator asks for each of three more only when the last has ended.
With no waiting for other homes at all, each takes about 9.7 s by the table, so the first homes of the fourth come at about 97.5 s. Only fewer steps between the shards could pass it.

## Replacing homes while a shard relearns

In GivenUp 6200002, a heater and a car withdrew 10 s after an accepted loss. No share may rise while a shard relearns, and a dip made that last for 65 s more. The region had 71% of its share, with 56 kW on offer to spare. That is K65.

[Hearing the homes cannot tell a shard its budget](after-a-restore.md#why-hearing-the-homes-cannot-end-it). But the plans that its homes state were all in force together, and it may renew those for good.
So it may as well pass their watts from one home to another: no dip gets more for that. Three rules keep it so.

- A plan counts only once its home has taken the next. The request that stated it could be a replay.
- Each home counts once, so a liar adds its rating at most.
- Under a line, only batteries give and take. A step may be deeper than the line that would replace it.

A first version did that from the start of the relearning, in about 90 lines.

| | without | with |
|---|---|---|
| GivenUp 6200002 | 71% for 64 s | passes under orders 1 to 3 |
| K65's test, in which a fifth of the homes withdraw after a restore | 83% | passes |
| the lost entries had halved the share, and offers keep changing for five minutes | | never over 105% of the half, under `static` and `droop` |

**The product does it only from `relearning_until` on.** The manual, the API and line 103 of [the promise check](../promises/PROMISES.md) say that no home's share rises before then. They say nothing of the wait for calm that follows, which a dip can prolong by a minute.
That time is the latest of any shard's, so a shard's own clock would not do. Its leader's node tells it, once every shard's summary is of this epoch and has no forgotten plan left. It does so by an assignment whose longest lease is zero, so no message grows. No watts pass during a change of product.

| under order 1 | before | now |
|---|---|---|
| GivenUp 6, which was marked as K65 | 440 W too short for 19 s | passes, with no mark |
| GivenUp 6200002 | 1.6 kW too short for 58 s | the same for 10 s |

**What is left of K65 is forced by line 103,** and by none of the ten promises. A home that withdraws lowers the sum, and only a rise in another's share can restore it. To end it, drop the two tests of time in `Shard.replacesHomes`, and let that line speak of a region's sum. That is the owner's to change.

An early version counted the renewed plan and not the stated one, and so replaced no home that withdrew before it was first heard.

## The sweep

Seeds from 6200001 on were played once each, under order 1, in nineteen families. The staircases were left out. Of 952 schedules, 7 failed, and none broke a promise.
There was time for about half of the 100 seeds: 52 of Fault; 51 of Block, Clock, Crowded, Forgetful, GivenUp, HandOver, Harsh, Product, Reboot, Rising, Selling, Site, Slow, SlowMachine, SlowNode, Uneven; 42 of Emptying, Growth.
The code changed as the sweep went on: 157 ran at acb28086, 168 ran at d86becd2 with the first fixes, 62 ran at bf2fb477, 134 ran at 72a9efae, 306 ran at 122adf4d, 125 ran at 306d3b36.

| schedule | at | short by | cause |
|---|---|---|---|
| GivenUp 6200002 | acb28086 | 1.6 kW, for 58 s | [K65](#replacing-homes-while-a-shard-relearns) |
| Site 6200003 | acb28086 | 11.3 kW, for 2.5 s | [Uneven repayment](#repaying-evenly), which is mended, and V1190 |
| HandOver 6200024 | 72a9efae | 2.7 kW, for 0.4 s | The end of V1602: every home had been dark until a second before |
| Harsh 6200025 | 72a9efae | 2.2 kW, to the end | The drawing sells 161 kW of `droop` from homes that offer 147. Every watt was planned |
| Block 6200026 | 72a9efae | 19.7 kW, for 0.16 s | A turn in a dip had left the homes no shares. At the release three nodes of ten were cut off, and most replies took 1.04 s |
| Growth 6200035 | 122adf4d | 2.0 kW, for 0.2 s | A car that was off, with no plan, held the region at 96%. Two loads then stopped within 0.24 s. Why that car twice gave its plan back is not traced |
| Emptying 6200035 | 122adf4d | the same | the same |

No two have one cause, and none but the second is even partly mended.

**A wrong guess.** We put Block 6200026 down to homes that found no room, and were asked back only after a second. Asking them back sooner changed nothing there, and took 0.08 s off HandOver 6200024. It was taken out.

### The nine, played again

At 4391f607 each kept schedule was played under orders 1 to 3, as CI would. None broke a promise, or reported power that was not there.

| schedule | orders that fail | by | what forces it, or was tried |
|---|---|---|---|
| HandOver 6200024 | none | | Nothing mended it: it is the end of V1602, and fails under orders 1 and 3 in another course. So it stays here |
| GivenUp 6200002 | 1 | 1.6 kW | [Line 103](#replacing-homes-while-a-shard-relearns), for the part that is left |
| Harsh 6200025 | all | 2.2 kW, to the end | Its homes offer less than is sold, so no cluster could pass |
| Site 6200003 | 2, 3 | up to 2.7 kW, for 1.7 s | V1190: the takers' loads are off. [Even repayment](#repaying-evenly) took most of it |
| Block 6200026 | all | up to 15.8 kW, for 0.16 s | Under `droop` all the batteries were responding, so none could take a step before the release. Most replies then took a second, with three nodes cut off. Asking homes back sooner gained nothing. It is not shown to be forced |
| Growth and Emptying 6200035 | 1, 3 | up to 1.3 kW, for 0.6 s | A car whose load is off offers nothing, so promise 5 holds the region at 96%. Another car and a heater then withdraw within 0.4 s. Their room is free only once they acknowledge, and batteries take it at their next check-ins. Nothing was tried |
| Emptying 5300015 and 8820021 | 3 | the last move ends at 107 and 104 s | [The steps of a move](#where-a-moves-time-goes). Fewer steps were not tried |

The known issues still listed Product 5300008 as untraced, and as hidden by the reported capacity. That was [V1671](bugs/V1671-a-short-response-is-offered-for-a-long-plan.md), which is mended and has its own entry.

## Two more that CI found

- **Product 5300008, under order 3.** Three batteries were cut as they turned, for want of room under the line, and one's next exchange took 1.4 s. Such a battery now keeps its earlier plan while it is asked back, with no new lease.
  That schedule has only 195 W to spare once its two cars have dropped out. In one course a battery could not last either, and the region was 677 W too short until the loads were back. Promise 5 forces that, so the schedule can fail again.
- **The staircase of Site 8.** Two heaters that were too large for the line left in one entry, just as a battery dropped out. By reading, the second took the first's room, which was not yet free, for room that batteries could never have.
  A load now waits while shares are changing hands. The schedule passes, but its course has changed, so that does not prove the reading.

## The marked gaps

We looked for a watt or a second in each that nothing forces.

| | what forces it |
|---|---|
| [V1602](bugs/V1602-a-region-with-no-power-is-short.md) | No home in the region has power. Each gap ends within 2.5 s of the power's return |
| [V1603](bugs/V1603-a-cut-off-borrower-near-the-trigger.md) | Promise 5: a world in which the silent borrower is responding gives the cluster the same inputs |
| [C563](bugs/C563-a-short-region-lends-nothing.md) | Promise 5: the region's ceiling is full, so it can lend only by getting shorter |
| [V1190](bugs/V1190-a-dip-as-a-takeover-ends.md), [V1511](bugs/V1511-a-region-is-short-after-a-block-that-ends-in-a-dip.md) | Promise 5: the takers' loads are off |

So the hand-over and site families draw schedules that no cluster can pass, and their sweeps cannot be clean until `shortfalls` knows the first and the last of these causes. We did not teach it them, since the definition of the 97% leaves out neither.
