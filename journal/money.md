# Money

[The guide](../docs/guides/earnings.md) says what users get. This page says why.

## The problem

A model that tried the product as a new aggregator found three things.

- Price columns were ignored, and two accepted bids for one hour were refused.
- A home's part followed the planner's choice. Two like batteries, equally available for 22 minutes, held 516 and 1,093 Wh.
- With one bidding zone away and another delivering in full, both got a pay factor of 0.

## Several prices in an hour

| option | |
|---|---|
| A row of [the ledger](ledger-of-sales.md) for each price, told apart by its `Lot`, as that design foresaw | Not built. The last row of each lot counts, so where two versions of a block overlap, as after a restore, the second lot of one would add its watts to the other. Availability and pay also read only a region's first lot |
| **One row, whose price is a short text that lists the lots** | Chosen. A price then cannot change what is owed or scored. The same text is in the API, the contract's file, the audit log and the ledger, and is never a float. It adds about 10 bytes to a row, and 20 for each further lot |

Prices have six decimals, where the ledger had room for two, so that a block's price can be divided by its hours. The cut is in the rows too, so changing it alters no past day.
At first a block never took the standing price, and lost its own with any change of size. That stopped revenue unseen, so now [a price outlasts a change that does not name it](bugs/B3304-a-change-dropped-what-it-did-not-name.md).

Results without prices still do not add up, since two of those are likelier to be one file pasted twice. For the same reason the command refuses a row that repeats another in every cell.

## What a home's part goes by

Shards already looked at each home's floor every 20 s. The same look now tallies its offer, cut to its rating. That adds nothing to a check-in.

The design also scales a home's offer by the part of its own share that it delivered. That is **not built**. Statements keep each home's energy, but not what it owed, and a fault costs its whole group the pay factor anyway.
The operator's exclusion is the one penalty. Quarter-hour tallies for a continuous product would bring that figure: they can be given to `pay.Division` as offers of 15 minutes, since it takes any periods.

## One home in 200 ms

A home's amount needs its own offer and its region's total for each of 744 hours.

| option | |
|---|---|
| Divide by the day | Not built. It is 24 times less to read, but a home that offered only in cheap hours would be paid for dear ones |
| Keep offers as floors are kept, in varints | Not built. To find one home in a full shard would decode 37 million numbers |
| Give the odd cents to some homes, so that they add up alone | Not built. One home's amount would then depend on all the others', and twins would differ |
| **Mean watts of one width, with their total, in deposits of their own; each home is rounded by itself** | Chosen. It takes 2 bytes a home and hour. One home is a slice of each deposit, and so is each home that is left out of the total |

To round each day down would give the aggregator half a cent a home a day: 37,000 euros a month at 240,000 homes. So amounts go to the nearest cent, the error is carried to the next day, and what is left is a row of its own.
Until then money is counted in 128 bits, in 10⁻¹² of a cent.

`BenchmarkMoney`, on two cores of a busy machine:

| one home | ms |
|---|---|
| with the parts of each half hour's floor packed | 146 (one run) |
| and only the home's own regions priced | 124, 97, 119 |

We had expected the 74 MB of a full shard's offers to be the cost. Reading those takes 25 ms. Decoding the floors' parts as CBOR maps took about 100 ms of processor, by a profile, and takes 28 ms packed.
What is left is mostly `pay.Month`, which must place every region's floors, since any of them may have covered for this one.

## Groups

A group is treated as another product is: no loan, no takeover, and a running loan is recalled. That took one condition in each place. The score already kept groups apart.
A change of contract still shrinks before it grows across the whole fleet, so one group can wait for another. That costs time, and never a promise.
The checker allows a region no more loans than the rest of its group has sold.

## Files

If a file does not say what its prices mean, the megawatts are booked without them, and the command says why. To refuse it would leave a sold hour unarmed, for a file that the last release took.
At first a price that could not be read did refuse the file, and a list of known words, such as "bid", kept a column from being taken.
A model that had not written the code then tried 66 files. Prices for a day, a kilowatt or in pence, a forecast, a price's id and a column headed "Enterprise" were all booked as what a megawatt earns in an hour.
So the list is now of the words that are understood, and any doubt books the megawatts alone. A wrong price is silent, and a missing one is not.

## What the tests found

- **Exclusions did nothing at first.** The books strip them from the revisions that a month lists. The first seeded run of a cluster passed all the same, because the excluded home's lost power brought the hour's factor to 0. It failed once a neighbour made that power up.
- **The two files disagreed by 11 cents,** in a trial by hand, since they were two questions about a day that was still running. Both now come from one answer.
- By reasoning, not by a test: a tally ends a moment after its hour. A home that offered only in the hour before would then take all of an hour in which no other was paid. So a sliver of a tally counts for nothing.
- **Homes that responded earned less than idle ones.** In a dip the ledger cuts a responding home's offer to its share. On real processes, a region's batteries counted for 66 kW of their 174 while its idle loads counted in full. No test had offers sampled in a dip. A home now counts with what it offered before, while it offers anything. To count it until the dip's end would pay a home that has opted out.
- **Declaring a cut undid a price that had been declared,** since the later declaration took all that it left out from the log.

## What is left

- Offers are kept by the hour and the sale. If only the price changes within an hour, its homes are paid by their mean offers, and that is marked `estimated`.
- Equal offers earn the same within a region. Two regions of one zone have their own sales, and so their own rates.
- Negative prices, and pay for energy, are not built.
- The benchmark's months are made up, and cross no network. No real cluster has been timed with a month of offers.
