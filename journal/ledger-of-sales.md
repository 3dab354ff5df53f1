# The ledger of sales

What each region has sold is kept as rows, in [`sales`](../internal/core/sales). Scores, availability and pay all read those, and none of them reads a contract.

- A **row** is one region's watts of one product, with its endurance, its cover and its period. It counts from the entry that made it until the entry that ended it. Entries are dated when they are read, so a clock that is put right moves every row with it.
- A **stretch** is a time in which no row begins or ends. A declaration is a stretch that overrides the rows.
- An event's **terms** are its parts, each with a list of steps. A revision keeps just those.

[`band`](../internal/core/band) draws what was owed from those steps and the frequency. It has three rules for a change.

1. For one lease the band spans both sales, and the tolerance is a part of the larger. An excess is judged so for the rest of the event, since no change ends a running response.
2. A later sale may lower the watts of a response that has begun, but not its endurance.
3. A longer product that begins in a dip is a new crossing, and is owed a lease later. Power under the sale before it counts towards it.

## The problem

The books kept a copy of the whole contract for each schedule and each block. A revision had five fields cut from those: the sale at the crossing, former sales, changes, the sustain time, and a list of other sustain times.
Each had its own way of being found, compared and drawn into the band, and each had been added for one bug. Testers kept finding the cases between them:

| bug | what fell between |
|---|---|
| [B1490](bugs/B1490-a-lowered-sustain-excuses-running-responses.md) | The sustain time was no part of a sale, so the shortest one excused everything |
| [B1491](bugs/B1491-a-region-first-sold-in-a-dip-is-in-no-part.md) | Parts were made from the first copy's regions alone |
| [B755](bugs/B755-cover-is-paid-where-none-was-given.md) | Covers lay beside the copies, and some copies had none |
| [B1348](bugs/B1348-a-short-sustain-is-paid-as-the-declared-one.md) | Shards were told a sale's product, and not its endurance |
| none | A change just before the crossing was judged by the new share, and one just after it by the larger. So a fleet at 102% of 600 kW, lowered to 200 kW a second before a dip, would have had an error of 6% |

## What was chosen, and what was not

**Rows that are painted over each other,** with the last one winning, need no end. But an entry's time may be corrected later, so the difference between two schedules must be recorded for all time, and not only from now on.
Every block that had ended would then need a second row to take it away. An `Ended` entry on each row costs a byte or two.

**A row for every region in every block** is what the copies were. A block now has rows only where it differs from the standing sale, so a change of the standing contract rewrites no other region's.

**Rows as JSON** would take about 100 bytes each, by our count, against 28 for a region in a copy. So each distinct sale is kept once, as a *kind*, and rows are varints. The first version never dropped a kind.
A token could then have grown the ledger for ever with blocks that it cancelled before they began, so only ended rows now fix one.

**A band for each region,** summed, would span both contracts when a share moves between regions. For 100 + 100 kW that become 20 + 180, it would allow from 120 to 280 kW, where the buyer wants 200. We kept one band for each part.

**A line in each report for each response** was in the design, so that the score could tell which product each watt answered. The score turned out not to need it: what is owed comes from sales and the trace alone, and any power counts.
Its one other use was [O520](bugs/O520-a-stopped-test-is-kept-as-played.md), which a report of a test now meets by naming the plan that was too large. Reports are as small as they were.

**`spent.go` stays.** The design expected it to go with the rest. It is about sensors that touch a trigger at different times, and has nothing to do with contracts.

## Wrong guesses

- We took the rule of one lease to be there already, since the band's edges did span both contracts. It was the *denominator* that did not.
- For B1490 we first meant only to bound when a response can have begun. That still excused a whole lease, because a step's room for the earlier response was cut by its own endurance. `duty.carries` lifts that.
- We expected [B1495](bugs/B1495-spent-homes-owe-the-next-product.md) to need the shard's ledger and the planner. It needed neither, since a plan of no watts already tells a home the sustain time.

## The check against the old books

We drew 400 hours of contracts, blocks, declarations and restores, each with a dip. Each was played on release 0.2.0 and on the ledger, and the release's snapshot was also converted.
Half hours, marks of availability, watches, parts, and each statement's product, share and source were the same in all of them. Once converted, so was the order of sales in each month.
Played afresh, seven months differed. Of the two that we read, one had a stretch cut in two, and one was assumed for longer.

The band's lower edge differed in 24, what was owed in 14, and its upper edge in 13. We read 20 of those hours. Most were of these kinds:

- Beside a declaration of only the total, the old score took regions of two products for the first one. The ledger sums both curves.
- Of two changes within a lease, the old score never asked for the first until the second's lease was over.
- The old score left out a sale just before the crossing if only its total was known, or if it was assumed.

## Cost

Milliseconds, the least and the most of three runs, old and new in turn, on three cores of a busy machine. The year has a block in every hour for every region.

| | copies | ledger |
|---|---|---|
| drawing and scoring a dip of ten minutes | 17 to 28 | 14 to 17 |
| the same, with four changes | 126 to 183 | 94 to 118 |
| an event's case, after a year of 9 regions | 5.6 to 7.8 | 0.1 to 0.2 |
| the same, of 100 regions | 3.4 to 4.2 | 2.1 to 3.0 |
| a snapshot of that year | 324 to 410 | 211 to 238 |
| a month's sales in it | 6 to 7 | 16 to 20 |
| all of its half hours | 5 | 56 to 84 |

That snapshot grew from 2.7 MB to 5.5 MB. The last row took 1,371 ms at first, when each row was copied and sorted. Reading rows in runs, as they lie, brought it down.
The gain in drawing is from one slice that was grown by appending: without that it took 24 and 178.

In lines, the ledger did not save what the design had hoped. `fleet` and `settlement` lost 385 with it, and 620 more moved to `band`, but `sales` has 750. What went is the five ways of finding, comparing and drawing a sale.
Most of the old code was for dating, declarations and forgotten time, and a ledger needs those too.

## Room

A sale's `Price`, `Cut` and `Group` are for [money](money.md). Nothing sets its `Lot` yet. Sales of one region in different lots stand side by side and add up, which is for a continuous product beside an event product.
Pay and availability still go by a region's first lot.
