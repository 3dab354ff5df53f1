# Starved trials, and what they hid

**Problem.** [The run at 997e9c70](README.md#the-run-at-997e9c70) played 16 trials at once on 32 cores, and broke 23 lines. It looked starved, but slowness excuses no wrong answer. Its records were lost.

We played its seed, 119031501, at 9e5abcd4 with less and less processor time. **Two of its breaches were faults of the product.** The rest of the machine was busy throughout.

| cores for each trial | played | changes in doubt, in each | broken |
|---|---|---|---|
| 2.5 | `nodes`, `amend`, `heal`, `meter`, `givenup`, `bridge` | 1 to 81 | none |
| 1.25 | the first four | 4 to 392 | 15 in `heal`, for 0.2 s (C7). 1 and 52 in `meter` |
| 0.9 | all six, and `nodes`, `amend` and `meter` again | 20 to 2,734 | 18 lines, with 12, 23, 26 and 47 in the same trials as before. One `meter` could not be judged |

The lost run had about 1,000 changes in doubt in each trial, so it was much like the last row.

## Each breach

| line, trial | seen again | whose | cause |
|---|---|---|---|
| 95, `heal` | on a starved trial's disks: 16 reports in the whole list, and 15 in pages of one | **the product's** | Pages went by device, log entry and number. A liar gives all its reports one number, and a slow leader puts two in one entry. A page that ended between them dropped the second |
| 107 and 26, `nodes` | only in a test of `device` | **the product's** | See below |
| 23, `nodes` | yes | the check's | An enrolment took effect, but got only 503s. The check learns such a device's id from the last roster, which it had no time to read. The strangers under line 25 come in the same trials. The rule stays, since such a trial fails on 51 anyway |
| 47, `givenup` | yes | the check's | A suspension was confirmed at 28 s, and lost with the three disks. Its resumption, at 53 s, changed nothing, and so has no entry |
| 12, `amend` | yes | slowness | The south's share was to shrink at 125 s, and the plans were too large for that at 139 s. But the change was confirmed only at 159 s. The checkers [allow a slow call at most a second](two-rulings.md) |
| 26, `meter` | yes: 3.5% low | slowness of the simulated homes | Their host stalled for 2 s at the release, so they were activated long after the event. 96 records were rightly capped at rating times the event's length, which is all of the 270 kJ |
| 62 and others, `bridge` | yes | slowness | The nodes did not switch within the minute allowed, so old answers were judged by new rules |

The first was mended at d6559854, and the second at 59e98ac5.

**The baseline.** A battery was settled against -1,090 W, where it drew -2,500 W. With this seed, a battery with that baseline is handed back 0.2 s before a dip is seen, and its home by then wants all of its 2,500 W. So its draw does not move as it resumes.
The device waits for a new reading if the last one may have come after the battery resumed. But it took the battery to need 25 ms more than the last reading at which it had once not yet obeyed.
That is harmless if readings are 50 ms apart, as on an idle machine, and wrong if they are uneven. The test gives the old baseline if that reading came 1 or 10 ms before the battery obeyed. The record does say `unsettled_baseline`.
We cannot prove that the lost run went that way.

**The rule for 47** excuses a resumption only if its suspension fell in the loss, no answer showed it outside that time, and the log has no suspension either. Eight forged stories still fail it.

**Wrong guesses.** We first put 95 down to a shard that missed a page, and then to dates that move by 2 ms between reads. Neither explains why just one of 16 was missing.
Random stalls of 2,000 simulated batteries, through 160 dips, gave no wrong baseline and no wrong energy.

## Why it starved

The check gave each trial 1.5 cores, for a use of 1.3. Four trials on ten cores showed:

| | measured | for 16 trials |
|---|---|---|
| cores that a trial uses, while its operators work | 1.9 to 2.0, a third of it in the kernel | 31, of 32 |
| time that other tenants took from the virtual machine | 2 to 25%, over 10 s. A later run saw 37% | up to 8 cores, or 12 |
| flushes of the disk | 450 to 860 a second for each trial | about 11,000. With 80 writers, a script got 14,400 syncs |

So 16 trials needed the whole machine, and whether they got it was up to its other tenants. That they held at efc37eed was luck. Nothing recorded which limit the lost run met.

Once the nodes fall behind, the operators keep them there. New stories begin at a fixed rate, and each repeats its change until it is confirmed. Refusals rose from 1,400 to as many as 7,800, mostly 412s.
In one `nodes`, an enrolment got no confirmation from 67 s to the end, though the faults stopped at 185 s.

| option | |
|---|---|
| Fewer homes or calls, or a disk in memory | A weaker test |
| Excuse a trial that was starved | It would have hidden both faults |
| Start a trial when the load is low | A trial needs a minute to reach its full use |
| **Three cores for each trial, at most nine at once, in equal rounds** | 32 cores take two rounds in place of one |

## A full link

Line 141 had never been played. The trial `links` slows one node to about 1,000 packets a second through two dips, and then another. With seeds 7101 to 7103 every other line held, and each storm had a p99 of 1.4 to 8.9 s.

**141 broke with all three.** For 1 to 3 s of a storm the other nodes showed the slow one as unreachable, and it showed them so. Those answers took 0.8 s, and the link's queue can hold 2 s. In the first storm it also lost the groups that it led.
The rule leaves out each link's first storm, as the line does. No answer shows the pace that homes are given, so that half of the line is not checked.

At 6d396c42 a node waits for another's answer for 1 s plus the slack for a full link. The cases fell from 29, 47 and 52 to 25, 7 and 12, so **141 still breaks**. The failing answers that we read took 1.0 s, so they had almost no slack.
By reading, the slack is taken once, as the call begins, and may be reckoned at the rate from before the link slowed.

## Line 15 in blocks

A block moved 200 kW from the south to the east at 60.6 s, in a dip. The south was cut off from 33.7 s to 86.0 s, so its leases were ending just as that dip began.
The east owed its new share from 84.6 s. It stayed at 89% until the south was heard, and was whole 0.6 s after that. The API showed the shortfall.

The south's responses were under its new share, so the line excuses nothing. But a cluster that hears none of those homes cannot know how many had a lease at the crossing. That looks like [C24](../bugs/C24-refill-waits-for-a-cut-off-region.md), and was not traced in the code.
Other tenants took up to 37% of the cores in that run, but the timing points to the cut.
