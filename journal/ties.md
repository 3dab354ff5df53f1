# Dating reports without wall clocks

**Today.** The live meter reads every node's monotonic clock, as it reads the frequency. A reply's time is its leader's monotonic clock plus a constant, so a report's date is a
range on the meter's trace that those readings prove (`internal/core/timeline`). No wall clock is believed unless the operator says so. [Placing](placement.md) then chooses the event.

## Why inference from wall clocks lost

Until df663d5 a shard cut cluster time into eras at each step, noted what the meter's clock showed in each, and worked out which of the times had been right.
Every rule was a guess about how clocks go wrong, and every audit drew a schedule in which they went wrong another way. The last two fixes each mended their seeds. One then paid false trips, and the other gave a right era its neighbour's error.

| seeds | what the inference did |
|---|---|
| 9200081, 9200572 | believed a wrong meter's offset, and settled reports in a twin event |
| 9200612 | took nodes and a meter that were both a day slow to confirm each other |
| 9100319, 9100390 | missed a step of 3 s inside a failover that was as long |
| 9200741 | found the right offset, but homes had thrown away a sharp fix for a slow one of the new era |

**Our wrong guess** was that enough witnesses would show which wall clock was right. But the question is only how a node's clock stands to the meter's, and that can be measured.
The old design is [kept as a commit](../experiments/README.md#designs-kept-as-commits).

## Options

| option | |
|---|---|
| More rules of inference | Five schedules of 1,296 still failed, and the last two fixes had each made a new wrong answer. |
| Match the crowd's dates to the nearest event | It cannot tell twin dips apart. |
| Measure, and fall back on the wall clock where nothing was measured | Built, and it misplaced reports: the clock that nobody read is just the one that may be wrong. |
| **Measure, and say `unplaced` where that leaves a choice** | Chosen. |

## How it works

| | |
|---|---|
| an *era* | one leader's monotonic clock, and one constant. Its id is a hash, so a restore never gives one out twice |
| a *trip* | the meter asks a node for its clock, once a second. That needs no quorum |
| a *tie* | trips merged: over these readings, the trace was ahead of the node's clock by so much, within 100 ms and the round trip |
| a *run* | one clock of the meter. It reads its wall clock once, and begins another run if that steps in calm |
| a *break* | the gap between two runs. It may have taken any time, unless a node's clock that both runs read measures it |

A date is what the nearest tie on each side allows, widened by 1 ms for each second between, and by what the order of the log allows. Leaving ties out only widens a date. So the books keep
at most 16,384, and a revision keeps those within ten minutes of its event and the nearest of 16 clocks on each side.

**The trace never repeats a time,** since order on it must be order in truth. A run's calm samples from before the last run ended are left out. If they show a dip, or are all that it has, the post is refused,
and the meter keeps them. We did not shift the new run to fit: if the old one was the wrong one, every later event would be stated at the wrong time.

**Ties belong to the meter's boot, and not to a run.** They used to go with their run's samples, so a meter with the wrong time gave none: its posts were refused, or the operator erased them.
Yet it read the nodes' clocks as well as ever, and it knows exactly how far it has stepped. So a post gives the step, the cluster keeps its trips even if it refuses the samples, and any run of that boot that
stands in the trace puts them all on it. A break is then only the time between the last trip of one boot and the first of the next. A boot that never had the right time is *bridged* to one that did, by a node's clock that both read.
The meter could have dated its trips again after each step, but one that reboots while it is wrong never gets to.

**A device gives every date that it can.** It cannot know which clocks the meter has read, so a report has a date in each of the last six eras, at 6 bytes each, for 33 minutes after a change of leader. Once
most nodes have rebooted, a shard leaves a report unsaved until its device has dated it in the new era. The report goes again with the acknowledgement, so the wait is no longer. That also carries dates across a restore.

**The operator's word** is the only way in for a wall clock. `prearm clock trust wall` is for a cluster with no live meter. `prearm clock link` states the error for one period, and is followed only where the ties leave room for it.
We first meant a link to be a tie made by hand, but no operator knows what a node's monotonic clock read. Both are audited, and a statement's `clock` says which it trusted.

## What the schedules found

`TestRebootSchedules` adds faulty sensors, loss of power and reboots of the meter to the clock schedules. Seeds 9600000 to 9601999 were fixed before any was played. Every seed that failed and was mended is kept for CI.

| play | failed |
|---|---|
| the first 200 | 28 |
| all 2,000 | 30 |
| again | 7 |
| a third time | 3 |
| a fourth | 1 |
| a fifth | none; 1.2% of the 800,000 records were `unplaced` |
| a sixth, with a meter that has the wrong time counted as live | 1: 9601914, which is [B11](bugs/B11-false-trip-settled.md) |

Goroutines ran freely, so each play met other orders, and another may find more. Four of those failures broke promise 5, as a region came back from a cut. They stopped once the hand-over had been rewritten: 0 of 60 orders.

Nearly all were faulty sensors, whose reports have no true shape to fall back on, and so need a sharp date.

| cause | mended by |
|---|---|
| A reboot of the meter widened every date that crossed it | a break is measured by a node's clock |
| A long activation was dated only by the era at its end, or a home that was cut off only by one from before the reboots | dates in several eras |
| Replacing a period dropped the ties of a sound run | a run counts while any of its samples is left |
| A biased sensor's sharp date was moved to fit the dip, and the fleet was scored too early (also 9210112) | a shape moves a date only within its uncertainty |
| A loose report was placed before its device's earlier one, which fitted no event | dates are kept in order first |
| A statement and the list of strays read different neighbours of a loose report | such a shard is read ten minutes further |
| One false trip passed for a sign that a recording's clock was wrong | such reports must outnumber those that fit |
| A false trip stayed in an event that its device's whole report also filled, and cut that report short | a contradiction unplaces the part of a dip |
| A report with no sharp date was put 0.1 s early | the shape allows for a sensor's lag |
| An era that began while the meter was down was widened twice by that break | a bound that lies in a break is not widened again |
| The meter's trips were lost while its wall clock was wrong. The checker hid that, by taking such a meter for a dead one. Once it did not, 4 of the first 800 failed: 9600040, 9600153, 9600244 and 9600401 | ties belong to the boot |
| The simulated operator replaced a whole sound run, and the checker counted a meter that was live for a moment | each was corrected |

With right clocks, dips five minutes apart, nodes that reboot and a meter that is dead for a day, all 18,720 reports were placed (`TestReportsArePlacedThoughTheMeterWasDeadForADay`). That test plays the cores, and not whole nodes.
In the middle of such a day a date is about 90 s wide, so a faulty sensor's report stays `unplaced`.

## What no system can know

**Two worlds.** The meter is dead, and nodes and homes have power only round one of two like dips, 20 s apart. In one world that is the first dip, and the nodes' clocks are right. In the other it is the second, and they are 20 s slow.
Every clock reads the same in both at every message, so a system gives one answer in both, and only `unplaced` is true in both (`TestReportsAreUnplacedInTwoWorldsThatLookTheSame`). That is why [a reply is a clue](../docs/promises.md) only if the meter could read its clock.

**A boot of the meter that nothing connects.** The grid has like dips at 62 s and 82 s. The meter, the nodes and the homes all have power for 24 s round just one of them, and none from 8 s until then, or from then until 100 s.
The meter's wall clock is wrong for that whole boot, so its samples are refused or erased, and the operator imports the true recording. In one world the power comes at 48 s, and the meter is 24 h fast. In the other it comes at 68 s,
and every wall clock is 20 s further behind. Every post, trip and report is the same in both, and so is the import. The system knows that the reports belong to the dip that the meter saw, but not which of the recording's dips that was.
Only `unplaced` is true in both (`TestReportsAreUnplacedInTwoWorldsWithABootThatNothingConnects`). So such a boot counts as having seen a dip only if a sound run, or a node's clock that another boot also read, connects it.
As first written this pair was unsound: with 32 s of power, the second world held both dips.

**A recording that is out by just the time between twins.** Let the grid have like dips at 0 and at T, and let the homes answer only the one at T. A recording of the first alone, with its clock T fast, has the same bytes as a true recording of the second.
The reports and the ties are the same too. So nothing can tell, and the statement says that it trusted the recording. The same goes for `trust wall`. If the dips are unlike, the shard's reports [show it](placement.md#what-it-cannot-know).

**A false trip with no shape.** A home that boots with a stuck sensor, and soon loses power again, sends the same report as a sound home that saw only the middle of a dip. If its date is loose, and meets one event, it is placed there.

## The cases that were open

| case | how it ended |
|---|---|
| the six seeds above, 9210112, 9210149, and false trips after a wrong meter | They pass, and CI plays them. |
| an era took its neighbour's error; an error lasted through three outages | No era has an error now. `TestAnEraTakesNoErrorFromItsNeighbours` |
| `missing` for an era that no meter confirmed | Its range is all that lies between its neighbours, however wide, and that is all read. `TestAReportBetweenTwoLongOutagesIsNotMissing`, `TestAReportByAClockThatNothingConfirmsIsNeverMissing` |
| `missing` for a recording over a day out | The whole archive is searched. `TestAReportIsNotMissingForARecordingThatIsAMonthOut` |
| the same, with as many reports in the records as are missing | Only dated reports of the event's shape now count. If those are as many, a like dip happened at that time, which is the case of twins. |
| a recording's error put reports in another event | Both events' records are `unplaced`, unless the dips are twins. `TestARecordingThatIsOutByTheTimeBetweenUnlikeDipsPaysNeither` |
