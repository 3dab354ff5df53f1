# The trace has one clock

## The problem

Each live meter dated its samples by its own clock, so one trace held several clocks. Where two of them met in or near a dip, the dip had the wrong length, or two dips became one.
Four files of rules mended one meeting after another: a shared dip, a missed dip, a backlog, and a dip in parts. They could overwrite calm, but could not move an event.
So [B124](bugs/B124-slow-spare-leaves-no-room.md) and [B161](bugs/B161-two-dips-beside-a-wrong-spare.md) stayed open, each with a test that was expected to fail.

## The options

| option | result |
|---|---|
| More rules, which move an event with its statements and exclusions | Not built. Each of the last three rules had caused a bug of its own (B160, B170, B180) |
| Store each boot's raw samples, and derive the trace | Not built. It needs a new store, and must still say whose clock dates a dip |
| Never follow a step | Not built. A first boot with the wrong time would misdate every later event |
| Follow a step only towards cluster time | Not built. A late post makes the later clock seem the nearer, and cluster time can be wrong too |
| Convert each post to the trace's clock, and change that only in calm | Mended both bugs, but broke 15 of the 137 clock and reboot schedules. A wrong clock outlasted the period that the operator replaced |
| That, with the simulated operator replacing sooner | 1 of 137 failed (`TestClockSchedules/9200612`). But it changes the workload, and a real operator comes hours later |
| That, with a command to replace a run | Not built. An operator who followed the old guide would leave the end of a dip behind, as a false event |
| **That, and what a clock dated moves back when its own samples are gone** | Chosen. All 137 pass, and the simulated operator is unchanged |

## How it works

[`oneclock.go`](../internal/core/settlement/oneclock.go) goes back through the runs. Each dates the post's samples of its own true time, and of the hole after it.
A run of converted samples remembers how far they were moved, and whose clock that was. When the operator has replaced or erased all that this clock posted itself, they are taken off the trace and posted again.
The checks for closed statements and exclusions cover both places.

The trace must sometimes take a clock without 10 s of calm: when nothing connects the new clock to the old, and after a recording. A backlog that later connects the two changes from one to the other in a calm of its own.
If one dip reaches from run to run, it is refused, and the meter keeps its recording.

## Measured

| | before | now |
|---|---|---|
| 1,200 drawn cuts with real meters in virtual time: two dips, and a spare whose clock steps, by up to an hour | 21 misstated or set aside | 0 |
| 500 drawn cuts with several spares (`TestABacklogIsTakenOnlyIfEachOfItsDipsIsThenOneEvent`) | the test allowed a quarter refused, and lengths 2.2 s out | none refused, and all within 0.2 s |

Each was played once. The four files had 753 lines, and the one has about 330.

## A run that outlived its samples

`TestFaultSchedules/6200014` left 544 of 640 records missing or unplaced. The guess was the operator's flood of old recordings in that schedule, which played no part.
The meter was 40 s fast, and for 3.5 s of that it was also stuck and posted nothing. The operator erased the two stretches that it had posted. What was left of a run was kept as one span, so the empty 3.5 s between them stood.
That kept the fast clock in force. It dated the second dip's reports 40 s late, and their known distance from the first dip's then dragged those into the second event.

There were two roots, and each has a test in `settlement`:

- Time without samples counted as left of a run, and as known trace. It no longer does.
- A recording that lies in the gap of a forward step was never taken to show what the ties put after that gap. So erasing only a part of a fast run gave a sharp and wrong date. The date now covers both.

## What failed

- Refusing every dip of an unconnected boot at a used time also refused a boot that reached no node, when a spare had begun in its dip. Such a post is now believed if it begins in the hole.
- Converting after a recording put a corrected meter's next 40 s under that recording, where they were confirmed and dropped. `TestReplacingASlowMetersRecordingOfADipPlacesItsReports` showed it.
- Looking for only 10 s of calm between two clocks left one dip of the 1,200 no room. A clock that goes back uses some of that calm up.

## Cost

A dip is stated by the trace's clock, even if the meter's own has just been put right. When samples move back, calm that had been thinned away among them becomes a hole.
Two sensors that differ by under 40 mHz at the trigger are not in dispute, so the first to post decides whether a grazing dip is an event.

## A repeated sample does not begin a recording

An event that starts just after a hole has no pay factor, unless a recording began there. A second reader found that importing one sample which the trace already had, the first after a live meter's silence, made it scored.
An import now begins a recording only at a time that was not known.

That rule alone would break the upgrade: format 1 does not say where recordings began, and the remedy is to import them again. So the old starts that no live run covers are listed, and an import may still claim one of those.

The same reader found that a recording with a hole was unscored as one post, and scored if it was cut at the hole. The cluster cannot tell such parts from two recordings. The client therefore repeats a sample rather than cut there.
