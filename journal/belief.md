# What a shard believes

**Today.** A request can keep a curve that the ledger counts for it, or give it up. It cannot add one, change one's form, or keep one
beyond its lease. A device that says it is responding while the fleet says that the grid is quiet has a *false response*. The vote on that counts
devices. Reports are cut to the rating, and each device has a quota of bytes and of active time. Whoever breaks a bound is named.

**Problem.** The ledger took any version that it did not know for one that a restore had forgotten, with whatever curve came with it.
One watt, claimed as a step at level 0, fits under no droop line, so a region of 1,000 homes fell to 40%. One honest home with a sensor
stuck at 49.7 Hz had its static plan renewed for ever, so a change to droop never ended, and another region stayed at 68%.

## Claims

Our first thought was to believe unknown versions only while learning. Writing liars for the tests showed that this mends one case of seven.

| a liar | used to | now |
|---|---|---|
| names a version that it was never sent | hold any curve | holds nothing, unless the ledger is learning |
| holds a line, and says that its response is a step | get the curve that covers both: a step at level 0 | a response must be one of its two plans, or the last one counted |
| never acknowledges, and always has 100 s left | keep its old plan in the ceiling | each grant has its own end |
| takes a step at level 1 with 1 W, and then offers 7 kW | grow there, using 210 kW of the slope | a step grows only where a new one would be placed |
| claims a step at level 0 while the ledger is learning | keep it by renewals | no curve is renewed whose form the product does not use |
| is the last home heard in its region, with a step at level 1 | keep thirty times its rating from being lent | a shard that is lending moves steps down to its own line |
| is that home, and frozen for 10 s at a time | look like an event, in which nothing is lent | loans go on in an event |

Learning must still believe, or promise 5 would not hold after a restore. It raises no share meanwhile, so a lie takes only room that is idle.

## A stuck sensor

| option | |
|---|---|
| Renew a frozen plan only for the sustain time | 15 minutes of a jammed contract, and a liar starts again |
| Renew no frozen plan while the last vote says quiet | the vote lags, so honest homes are refused in the first seconds of every dip |
| **Call a claim false once the grid has been quiet since it was made** | chosen: no honest home is ever refused |

That takes one check-in after the vote, and then the plan runs out its lease. So a stuck home delays a change of contract about as long
as one that has lost power. It may truly be delivering, so its response stays in the ceiling with its own curve. Only when a change or a loan
is waiting is it counted at the deepest level instead, where it takes its own watts and no more. Counting it so always would be simpler, but many
stuck homes would then put the shallow levels over 105%.

Two holes turned up on the way. A liar could drop its claim for one request and start afresh, so a claim is forgotten only when the device has
taken a plan that the planner chose. And a home cut off from one dip to the next seems to have responded all through the calm between, so only
claims made within the present quiet spell are called false.

## The vote

Gateways counted requests, so 480 homes at the rate limit outvoted 240,000. Counting each device once at a gateway is not enough: a gateway hears 2% of
the fleet in one window, and liars can all come to the same one. So shards count, each device at most twice in a check-in period, and leaders take
the word of shards that have a quarter of the devices.

We first asked for half of a one-second poll. Fifty liars among 1,000 homes, voting together, carried that, since a poll has only a twentieth
of the honest homes. Two thirds still fell to a tenth of the fleet, and the hand-over needed polls five times shorter. So a poll no longer goes by a
majority: [it fails on a third of the votes that it expects](hand-over.md#word-of-calm), which liars cannot keep out.

## Reports

A report beyond the rating is cut to it, not refused: the likeliest cause is a wrong rating, and refusing would block every later report.
One beyond a quota is not saved *yet*, so an honest home loses nothing. The quota is 128 KiB at once and 8 KiB a day, against 2.4 GB a day before.
A year's events need 500 bytes a day, and a test brings back a backlog of 1,000 reports without meeting it. Active time is earned by the greater of the
ledger's clock and cluster time, since only the second knows how long a whole cluster was down, and homes respond meanwhile. Bytes were too, and we thought
that a wrong clock could only be generous. [That broke the quota](bugs.md#a-wrong-clock-refilled-every-liars-quota), so bytes are earned by the ledger's slow clock.

## After a restore

Learning lasted for the longest lease that there had ever been. But a plan that the backup does not know was granted after it, under its terms
or later ones; longer plans from before are in the accounts. So it lasts for the present lease. If the lease was *lengthened* after the backup,
nothing in the backup says so, and homes that stay silent through the learning are not counted. That was so before, too.

## What it costs

`BenchmarkStorm` is one device's report and acknowledgement, on a shared machine whose runs differ by 20%. Our first version took it from about
1.5 to 2.2 µs. It kept earlier runs of reports in a map, which cost each report a cache miss; the benchmark made that worse by numbering reports with
gaps, which no device does. With the runs beside the device's other state, and reports numbered truly, the median of ten runs is 1.7 µs against 1.5.
That includes reading each report's dating, which was added at the same time.

In virtual time, `hostile.yaml` at a twentieth of its size has a p99 wait of 2.49 s with its liars and 2.57 s without. Among 2,000 homes with six
liars, no one strategy took the deliverable power under 99%.
