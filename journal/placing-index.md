# One index of each home's placements

**Today.** A report belongs where its home's whole history puts it. Statements, strays, a home's activations, exports and the dating of a recording all ask that of
[`settler/index.go`](../internal/node/settler/index.go). Neither depth nor a poll chooses between events. Closing compares lists of paid reports.

## The problem

Each reader placed reports again, from its own window. A statement read about 80 s round its event, or ten minutes if it had a doubt. Strays read 40 s round a stretch of days, and used every shard's offsets.
Closing guessed which closed statements could hold a report, under each date that it had ever had, and replayed those. Testers kept finding where two of them differed:

| bug | what the window hid |
|---|---|
| [B1233](bugs/B1233-a-blank-cards-report-is-unplaced.md) | that the home had answered the like dip an hour before |
| [H724](bugs/H724-an-old-cards-report-is-paid-again.md) | the first copy of a report |
| [B1060](bugs/B1060-paid-reports-listed-as-strays.md) | which shard an offset was of |

Each had been patched where it showed. Two more patches tried to be clever about what cannot be known: one learnt a sensor's error from its other reports, and one polled the homes.

## Options

Only the last was built. The figures for the others are arithmetic.

| option | |
|---|---|
| An index on disk, by home, written as reports are saved | A key for each report in the storm, where there is now one write for some hundreds. It cannot hold placements either, since a later import moves them |
| A summary of every report, in each leader's memory | About 30 bytes each: 450 MB for a shard's year of 300 events |
| Read every home's history for every statement | A year is 300 times what a statement reads now |
| Read wide, and have retention keep what was read | One home that always gives its enrolment as its lower bound would stop all deletion (promise 8) |
| **Compute the index on demand. Read a history only where the window cannot agree with it, and keep the difference in the revision** | Chosen |

## How it works

A report is *wide* if its own date spans over ten minutes. That depends on no reader. Any other report has all of its options inside the ten minutes that a reader takes on each side, so the window is as good as the history.

For the homes with a wide report, one more query reads all that they saved over those reports' dates, among all the events of that time. Strays put such reports off, and list them from the history. So they do any loose report of a home that has moved, whose history is in several shards: we first forgot that, and a paid report was listed.
A statement compares the two answers, and keeps a *finding* for each home where they differ: the reports that come in, those that go out, and whether the record is `unplaced`.
A replay uses the findings and reads no history, so the revision keeps its bytes after retention has deleted that.

**Bounds.** A history reaches over 2,048 events, which is five years at one a day. Beyond that a report stays `unplaced`. A cut keeps 1,024 findings, and all that take a report away.

**Cost.** Nothing, for a shard with no wide report. With one, a draft scans that shard's archive over the report's date: as much as a search after a wrong import always did.
A home that lies can make each draft of its shard do that.

**Closing.** A node works out the list of reports that a cut pays once, and keeps it in a file beside the earnings. Closing compares lists with each closed statement that cut the log after the first of its own reports was saved, or whose entries were lost.
The old filter ran every report past every such statement at each closing. But it did not fold them, so the first closing after a change of leader can now be slower: it folds each statement that has no file there.

**Speed.** On three cores of a busy machine, the last release and this ran in turn. The first two rows are benchmarks in `settler`, and the others are `experiments/jobs`.

| | the last release | the index |
|---|---|---|
| `BenchmarkOneEvent`, one shard, ms | 328, 269, 280, 273 | 290, 272, 292, 279 |
| `BenchmarkABusyShard`, ms | 1,022, 1,021, 1,163, 1,109 | 1,030, 945, 1,116, 1,059 |
| settling 240,000 homes, s | 0.74, 0.76, 0.73 | 0.53, 0.92, 0.82 |
| the same, before the change below | 0.74, 0.63, 0.61, 0.77 | 0.77, 0.83, 0.74, 0.76 |

A profile of the last row had placing a third slower, partly from copying dips and surroundings by value. That was mended, and the other rows are from after it. No draft with a wide report was timed.

**Size.** We had hoped to shrink the code. The sensor's error, the poll and closing's guesses went, about 250 lines. But the index, denial and the set-back added about 800.

## Depth and polls

A sensor that reads 60 mHz low in one dip sends the very bytes that a sound one sends in a deeper dip ([B271](bugs/B271-scored-outside-its-own-date.md)). So each other event that a report's date and length fit is now an option, whatever its depth.
Depth can still keep a report out of its only event, as a false trip. Most homes' depths together still date a clock that they share, since one sensor cannot move that.

Nine liars and one honest home under a wrong recording save the same as nine honest homes and one faulty sensor under a right one ([B305](bugs/B305-one-sensor-outvoted-a-shard.md)). The poll chose `missing` for both. Both now say `unplaced`.

**The checker had to change.** It held that the power which a home gave proves how deep its dip was. With the new rule and the old checker, 12 of 180 schedules failed with "could be placed": 2 of clocks, 2 of reboots and 8 forgetful ones.
One more was B305's own. Those are the sound homes that now lose. The checker takes depth for no clue, and in return no longer excuses a faulty sensor's report in another event if its length was true. All 180 then passed.

A stuck sensor misreads length too, and can still be paid in a dip of that length. Without length, hardly any undated report could be placed.

## Asking the trace

An export stopped at any time at which many homes reported and there was no event ([B1492](bugs/B1492-a-near-miss-stops-an-export.md)). The samples of a near miss are dropped after ten minutes, so the meter now keeps its span, as a *graze*.

We first thought to excuse any shallow report in a measured time, which stores nothing. But a meter that is stuck at 50 Hz would then let a true, shallow dip be deleted, and some firmware gives no depth.
A stay that runs into a hole is no graze, since the meter may have died as frequency fell.

## A meter that is set

The trace took a clock that was set back only after as much calm as the step ([B1493](bugs/B1493-a-corrected-meter-stays-late.md)). A meter can be at most a minute fast before its posts are refused, so that was the only silent case.
Now, if the step undoes a leap and cluster time shows that the old clock was in the future, the last five minutes of the run move back over the hole that the leap left. Open events move too, and keep their ids.
With no such leap nothing moves, and the new samples take the place of the calm at the trace's end.
If cluster time sides with the old clock, nothing moves: it is the step that is wrong.

A warning alone was the other option. It would have left each date wrong until an import.

## Homes deny a dip

A stolen meter token could invent events ([S10](bugs/S10-forged-readings-of-clocks.md)).

| option | |
|---|---|
| Refuse the post | A live dip is posted before any home has reported it, and a thief would post live |
| Withdraw an event that nobody reports | Homes with no power report nothing, and that dip is real |
| Note when each home last booted, and count those that were up | A field for every home, on the check-in's path |
| **Use the calm that homes already state** | Chosen. Shards poll it for hand-overs, and a few liars cannot move that poll |

The fleet group's leader joins each shard's statements of calm, every 10 s. If most homes' calm covers an event that only a meter's token posted, it drafts the event, since the dip may be real and its time wrong.
If too few have reported it to tell of a missed dip, it is withdrawn. The samples stay, a warning is raised, and an operator's import undoes it.

A home states at most 50 s of calm, and a new leader knows no more. So the calm that most homes share goes into the fleet group's log with each minute of the history, which takes no further entry. The latest 4,096 unbroken stretches are kept, and deny a dip that is put into an old gap.
Where they were not heard, the event stays, and has no pay factor until a home or an operator vouches for it.

## Receipts

The state is written at each renewal and must fit one page, so older receipts had only their mean power ([B72](bugs/B72-scored-on-a-mean.md)). The device now keeps them whole, and only the state's encoding flattens them.
The agent writes the whole ones to a second file, after the state and only when they change. Two objections had stopped that before, and neither holds. A theft and its resent reports still reach the disk in one write, since those are in the state.
And no program must keep the file: without it a device does just as before.

## Wrong guesses

- That B1233 needed only a wider read. The revision could then not be replayed once retention had deleted that history.
- That closing could drop its filter and compare with every closed statement. After a restore that is every statement of the earlier epoch, for ever. It now asks whether the shard lost what that one read.
- That cluster time was evidence enough to move an event. In `TestRebootSchedules/9601013` three nodes and then the meter went 20 s slow, and three true events were moved. That schedule found it.
- That moving calm was harmless. In `TestFaultySensorsArePaidThoughNoClockConnectsTheMetersBoots` the moved calm lay outside the period that the operator replaced, so the wrong clock went on dating reports, and homes were paid in the wrong event.
- A test gave the meter's "now" as the last of all times, and the difference overflowed a `Duration`. That moved an event which should have stayed.
