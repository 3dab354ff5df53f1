# The month's end

**Today** a region's hours come from its availability, and homes divide each sale by how much each was *seen* to hold in it. [The guide](../docs/guides/sell.md#the-months-end) has the columns.

## The problem

Markets pay for hours armed. We had energy by event, and availability for the whole fleet only. The books did not even say which region had sold what.

## Each home's part

| | state for each home | cost of a check-in | |
|---|---|---|---|
| By hour | 744 numbers a month | none | Not built. At 240,000 homes it is 179 million numbers a month, which belong in the archive and not in a snapshot |
| An exact integral by month, in the ledger | 8 bytes in each account | two multiplications, and a larger account | Built once, in [the shelved work](shelved-work.md). It did not add up to availability once a clock was corrected or a device disowned |
| **A look at every floor each 20 s, used only as weights** | 8 bytes, and about 5 for each past month | none | Chosen. The parts add up by construction, to the watt-hour |

A month has 130,000 looks, so chance is far below a tenth of a percent for a home that holds anything most days. At first they were added up by the month, so a home was paid at the month's mean ([K24](bugs/K24-a-home-is-paid-at-the-months-mean.md)). They are now kept by the hour and the sale, in the archive, as the first row foresaw.

A core cannot read the time-zone database, and two nodes' might differ. So the API works out the zone's offset at the start of each of the twelve months, and the log carries those.

## Loans

To cap each region at its own sale would pay nobody for a hand-over. So what regions of one product lack together is made up from what others of them held beyond theirs. A region's usual 2% extra counts too, with no loan. Capping cover at what was borrowed would leave a hand-over unpaid, and the buyer scores those regions together.

## Each sale by itself

Pay was first pooled by the hour, which gave [B405](bugs/B405-cover-unpaid-after-a-change-of-product.md), [B411](bugs/B411-quarter-hour-zone-pays-the-wrong-hour.md) and [B414](bugs/B414-factor-of-a-product-that-was-not-sold.md). The month is now cut into stretches, at each hour and wherever any region's sale changes.

A shard cannot know those cuts: they depend on other regions, on declarations and on clocks that are corrected later. So it keeps up to 16 parts of each half hour, divided where its floor moved most and at the quarter.
The half hour's figure is still that of availability, and the parts only spread it. Within a part that meets two stretches, the floor is taken to have followed the sales, as far as the part's highest floor allows.

## What it takes

A month's file for 240,000 homes was to take under a minute. At first `prearm pay --out` read each event's records again, two at a time, so it took about as long as exporting each: 1.0 to 1.3 s of four cores for [one event](operators-jobs.md). By that, thirty events would take about 35 s, and the 450 of a Nordic month under FCR-D about nine minutes.

We tried it once, with five nodes on four shared cores and thirty events only 20 s apart. Settling them took 658 s, and `pay` had not finished after 61 s, when we stopped it. It had 95 MB in memory.
That is 22 s an event, probably because events so close must each be placed among all the others' reports.

## Keeping what settling has found

The month needs one number for each home and event: 108 million for 240,000 homes and 450 events. Adding them takes a few seconds. Placing their reports again takes a hundred times that.

| option | |
|---|---|
| add each home's energy to its shard's state as a statement closes | Not built. `pay` also counts open statements, and a new revision would have to take the old one out again. It is a megabyte of orders for each event |
| put the list in the fleet group's history, with the revision | Not built. It is 50 MB in one entry at six million homes |
| fold each event again on the leaders, and send only sums | Built, and is what happens when nothing is kept |
| **the leader keeps each cut's list in a file, and the revision has its hash** | Chosen. It takes 8 bytes a record, on one node. With the hash any seat's copy can be trusted, so a new leader asks the others. One that is lost is folded again |

`experiments/jobs -stages month,pay` gave five real nodes 240,000 homes in nine regions, and 450 events, every other one 50 s after the last. Every home reported every event, and every home's figure in the file was checked.

| `prearm pay --out` | s | nodes' processor, s | the command's memory |
|---|---|---|---|
| on 32 cores (one run) | 1.3 | 6 | |
| after a restart of every node, with five cores for all (six runs) | 2.4 to 3.1 | 8 to 11 | under 100 MB |
| with every file deleted, as after a restore, on 32 cores (one run) | **198** | 3,900 | |

The console's page asks for the regions' sums and not their hours, and took 0.06 to 0.11 s.

**What that run leaves out.** Its homes held no plans, so there were no pages of holders to fetch and no month of availability to add up. Its reports came eight events to a request, so each fold unpacked eight times what it needed:
in a smaller run that was two thirds of the last row. Statements from format 1 are read from their stored files, at their old speed.

## After a restore

Earnings are in no backup, so the first `pay --out` paid for the last row above. **Now each node folds them again by itself,** from a minute after its start, for the shards that it leads.

| option | |
|---|---|
| put them in the backup | They lie on whichever node settled each cut, and would add 8 bytes a record. Not built |
| the fleet group's leader asks for a whole month, as `pay` does | It would take every node's workers just as homes come back. Not built |
| **each leader folds one cut at a time, and rests for as long** | Chosen. It takes half a core a node, and gives way to a storm |

It covers last month and this one, since older ones have probably been paid.

With 60,000 homes and 50 events on three cores, all 150 files were back 92 s after the start. `pay --out` then took 0.4 s, and 18.5 s with the files deleted again. Both wrote the same file of homes (one run).
By arithmetic, 240,000 homes and 450 events would take five nodes 26 minutes.
