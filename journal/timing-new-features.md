# Timing money, FCR-N and the back office

**The worst is one home's earnings in a month with FCR-N: 1.3 to 2.7 s, against a target of 200 ms. It is not mended.**
That request reads all of its shard's weights, which are 300 MB a month, and every shard's whole log. We did not profile it. Filing each quarter-hour's armed total would spare it the logs, but changes what is stored.

## Method

All ran in one sitting, on a virtual machine of 32 AMD EPYC cores, in six rounds. Each round played a storm on 16 cores, and Go benchmarks on two pairs of the others during the calm before its dips.
Other tenants took 73, 1,142, 147, 78, 1 and 1 core-seconds from the rounds. The build was 87db1c46 with [the trail's fix](fcr-n.md#one-record-in-two-million).

| benchmark, on 2 cores | least and most of six |
|---|---|
| `Money`, 240,000 homes, FCR-D alone: one home | 119 to 171 ms |
| the same: all homes, 603 MB | 4.7 to 5.9 s |
| `Money`, with FCR-N too: one home | **1.3 to 2.7 s** |
| the same: all homes, 1,249 MB | 28 to 40 s. In the second round, the whole benchmark passed its 100 s and was ended |
| `AQuarterHoursRecords`: 1,000 homes; a shard of 50,000 | 2.7 to 4.3 ms; 145 to 201 ms |
| `ReadingAMillionEnrolments`, from the feed | 0.84 to 1.08 s |
| `CheckingAWeekOfQuarterHours`: 2, 9 and 100 regions | 18 to 26 ms; 74 to 108 ms; 0.86 to 1.13 s |
| `TheTagsOfAMillionHomes`: 20 different; all different | 1.5 to 2.2 s; 4.3 to 6.2 s |

A region's shards are asked for their records one after another, so a million homes' quarter-hour should take about 3 s. That was not run.

## Settling

| one shard of 50,000 homes, in turn | at 631aee1e | now |
|---|---|---|
| `OneEvent`, ms | 315, 305, 367 | 286, 437, 324 |
| `ABusyShard`, ms | 2,109, 1,316, 1,408 | 1,249, 1,632, 1,379 |

The medians differ by 3% and −2%, which is far less than the runs do. **2.4 million homes were not settled.** We prepared a real cluster of each build with `experiments/jobs`, but enrolling took two minutes, and our own time limit ended both before they had an event.

## The wait with FCR-N

This is `scenarios/busy-fcr-n.yaml` with only its first two dips, at `--scale 0.2 --node-cores 1 --hosts 4`, which is 149,240 homes. Runs without and with FCR-N took turns.

| seed | p99 after each dip, without, s | with FCR-N | core-seconds that tenants took |
|---|---|---|---|
| 811 | 2.67, 2.74 | none: our limit of 260 s ended it as it fetched the books | 73; 1,142 |
| 812 | 4.33, 3.47 | 2.88, 2.76 | 147; 78 |
| 813 | 2.98, 2.59 | 3.04, 2.87 | 1; 1 |

The one quiet pair gives **6%** more, against a target of under a tenth. One pair does not prove that. The five runs that ended kept every promise, and the two with FCR-N had 597,000 records.

## Not timed

Nothing here went through the command, the network or the console. Money was not timed at 1,000 homes or at a million. Nor were the measured log's export and its scores, or the booking of a week beyond its check.
