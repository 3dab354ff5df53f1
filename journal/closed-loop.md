# Pacing by what storms take

**Today** a home waits for the reply to its report as long as the last storm's reports took, and for that to its acknowledgement until this storm should be over.
All gateways name [the median node's figures](../internal/core/storm/pace.go). What a node measures in calm still sets the least and the most of the first wait, and the spread.
We meant to delete that too, and [could not](#what-remains-of-the-forecast).

## The problem

[Reminders](reminders.md) gained in virtual time, and [nothing on separate machines](where-the-time-goes.md#with-reminders-and-peers-that-judge-a-slow-node). There a fifth of the homes or more resent a report that was only queued, and a slow node told its homes to wait 12 s.
Virtual time had a link of a steady rate, which nodes measured well. On those machines the processor is the link, and what is left of it swings by half.

## A model that has the faults

A [*tenancy*](../internal/sim/virtual/tenancy_test.go) takes the link's place under the real code. Receiving, sending and applying take turns on one processor, a packet at a time, and a sender waits for its turn. Calls between nodes are prompt.
Other tenants take 0 to 50% of it, drawn afresh for each second. A *weak* machine loses 30 to 80%, and a *starved* one 70 to 90%. The cases have 3,500 homes on seven nodes, which is a 286th of `busy` at a 286th of its rate.

| | separate machines | the model, where nodes measure truly | and where their trains cost 0.6 of a home's packet |
|---|---|---|---|
| p99 wait, s | 9.6 to 10.7 | 7.3 to 11.8 | 8.9 to 11.1 |
| packets that a home sends | 2.8 to 3.3 | 2.4 to 2.5 | 3.3 to 3.6 |
| also seen | a spread of 12 s; a node passed over by turns | both | copies; a node passed over by turns |

The second has twice the homes, and like the third covers a sound cluster and one with a weak machine. We kept the third, and 0.6 is fitted to the machines' copies, not measured. It has more of them than the machines had, so it may overstate the gain.

**What it showed.** A rate that is too low costs a spread of 12 s, and one that is too high costs copies. Those were mostly of *acknowledgements*: their timer could not pass the reports', though they wait until the storm's end.
Each copy takes the processor that it waits for. Our wrong guess was that the slowest node's queue set the p99, and that moving its work would gain most.

## What each change gains

These are the least and the most p99 wait in seconds, over two storms of each of the seeds 1 and 2. One storm differs from the next by about half a second, so only larger steps mean anything.
The variant `closed-loop` has a switch for each, which is named in the last column.

| | all sound | one weak | packets sent | `K` |
|---|---|---|---|---|
| before | 8.9 to 10.3 | 10.3 to 11.1 | 3.3 to 3.6 | |
| the median node's pace | 8.5 to 10.5 | 9.8 to 10.5 | 2.8 to 3.6 | `usual` |
| and an acknowledgement waits for the storm's end, at its pace so far | 8.0 to 8.9 | 8.2 to 9.6 | 2.5 to 2.8 | `ack=1` |
| and a report waits as long as the last storm's did | 7.5 to 9.0 | 8.1 to 9.5 | 2.4 to 2.8 | `learn=1.2` |
| and a steady verdict on a processor | 7.7 to 9.4 | 8.9 to 9.2 | 2.4 to 2.8 | `proc=0.3` |

The median gains little here, since no node measures itself far too low. It is there for the 12 s, which the first model and the machines showed.

Only first attempts are timed, as in TCP, or the timer would feed on itself. The time is taken when three quarters of the homes are answered, so that a lost node's shards do not set it.
It counts for at most three times what calm foretold, and not at all where a lease is too short for it.

## What lost

Each is added to the fourth or fifth row above. The cases on links are [those of the reminders](reminders.md#the-cases), with one run each.

| design | all sound | one weak | on links | `K` |
|---|---|---|---|---|
| **Shedding.** Nodes tell each other when they will be done. One that is behind the median sends its homes elsewhere to acknowledge | 7.9 to 8.3 | 8.4 to 9.9 | *site* 10.0 s against 9.0, and *collapse* 36 against 31 | `shed` |
| the same, in place of passing over a weak node | 7.9 to 9.1 | 8.3 to 9.2 | | `proc=0.6,shed=1,margin=0.3` |
| a weak node is kept, and sheds nothing | 7.5 to 9.1 | 8.4 to 11.5 | | `proc=0.6` |
| **Serving every copy.** No resend is left to the first gateway, and one that the shard has seen gets no reply | 7.2 to 8.3 | 8.6 to 10.8 | *thousand* 8.9 against 7.7, and *collapse* 34 against 31 | `quiet,serve` |
| **Turns in every storm,** in place of the learnt wait | 8.5 to 10.2 | 8.4 to 9.8 | | `hold=1` |
| a fixed 110% of the forecast, in place of the learnt wait | 7.5 to 8.7 | 8.3 to 8.9 | | `pct=110` |
| **No short spread** | 7.5 to 8.9 | 8.3 to 9.2 | *half* 23 to 26 against 19 to 22, in three runs each | `nowave` |
| homes are not divided by the nodes' measured rates | 7.4 to 8.7 | 8.0 to 10.3 | | `nobal` |

Shedding is the truest closed loop, and does as well for a weak node as passing it over. But a home that is shed gets no reminder, and on full links it cost a tenth or more.
Turns have the best "saved", 5.1 to 6.5 s against 6.0 to 7.2, but a held home that loses a packet sets the p99.
The fixed 110% does as well as learning, in the one model that it was fitted to. It would double the first wait of a small fleet, whose dead gateway must be left at once.

We had deleted the short spread, which gains nothing on a processor, and on machines seemed to lose 0.3 s. On links it matters: without it two fault tests failed, in one of which a link at half of its rate was not named. So it is back.

## What the first version missed

`TestHomesArePacedByWhatTheLinksCarry` allows its first storm 10 s. The old rules took 8.5 to 10.6 s over five seeds, so it had little to spare.

| what was seen | cause | change, and what followed |
|---|---|---|
| 8.7 to 11.1 s, and 6.2 to 6.5 in the second storm | The learnt wait was bounded by a rate from the same congested storm | It is bounded by calm alone. The second storm took 5.2 to 5.7 s |
| Still over 10 s in four runs of eight | The pace left out copies, which were most of the packets. So an acknowledgement's timer ran 2 s past the storm's end | Every packet counts. One run of 14 failed |
| That run took 11.1 s | In another, a sound node whose queue was the last to clear was passed over. We suppose that its elections held this one up | Where the median's queue has passed 0.5 s, a node is late only at nearly twice that. Nine runs took 7.7 to 8.5 s |
| On links, the storm at the loss of a site took 10.2 to 13.1 s, with up to 3.8 packets | Quick storms had taught a wait with nothing to spare | What is learnt can only lengthen the wait. Three runs took 8.9 to 9.1 s, with 2.9 packets |

A timer of 70% of what is left, and one that ignores how long the reply itself took, gained nothing there.

## The result

These are two storms of each of the seeds 4 to 6, and the code as it stands. The starved machine and the lost site have two seeds. No setting was fitted to them, though we looked at them while mending the faults above.
Every run kept every promise, and no lease lapsed. The runs end 16 s after the second release, by when a few homes had sometimes not finished.

| | p99 wait, s: before | after | "saved": before; after | packets sent: before; after |
|---|---|---|---|---|
| all sound | 9.1 to 9.6 | 7.4 to 9.2 | 5.7 to 6.9; 5.4 to 6.5 | 3.3 to 3.5; 2.4 to 2.8 |
| one weak | 10.0 to 11.2 | 8.7 to 9.5 | 6.4 to 8.1; 6.4 to 7.4 | 3.2 to 3.8; 2.4 to 2.7 |
| one dead | 9.9 to 11.0 | 8.4 to 9.5 | 7.0 to 8.8; 6.7 to 7.7 | 3.2 to 3.5; 2.4 to 2.8 |
| one starved | not run | 8.1 to 9.3 | 6.5 to 7.1 | 2.4 to 2.8 |
| a site lost at the peak | 13.0, 10.8 | **13.2**, 10.0 | 7.9 to 8.1; 6.7 to 8.2 | 4.2 to 4.6; 3.7 to 4.7 |
| the next storm | 10.4, 11.6 | 10.3, 9.5 | 6.8 to 7.5; 7.3 to 7.6 | 3.4 to 3.6; 2.6 to 3.0 |

The storm in which a site is lost gains nothing. Here it is also the first, so nothing has been learnt for it.

**On real processes behind links** there is no gain either, since nodes measure those truly. This is `busy-dead-node` with a fifth of its homes and rate, in ten regions, on three cores. Old and new took turns, twice each.

| | p99 wait of two storms, s | to "saved" | packets sent |
|---|---|---|---|
| before | 8.3, 8.4; 10.4, 8.1 | 7.1 to 9.6 | 2.4 to 2.6 |
| after | 8.4, 8.1; 8.3, 8.2 | 7.0 to 7.6 | 2.4 to 2.5 |

That still misses 7.5 s. Those links are [busy for some 7 s](reminders.md#the-problem) with what homes and nodes must send, so it needs fewer packets, and not better timers. `storm-field` and `storm-kill` were not timed.

## A steady verdict on a processor

A node was doubted if it waited for a processor for twice the median's part of the time, and 0.3 more. A weak machine crosses that line every few seconds, and beside a median of 0.2 a node that has lost 70% never does.
Now the line is the median and 0.3, and a node that is beyond it stays slow until it is within 0.15. To be late on one reading, it must be further beyond by the most that the median was in 6 s.
With the model's swings, `TestANodeWithHalfAProcessorIsNotPassedOverAndTakenBackByTurns` passes over the weak node twice in three minutes and no other. It was 18 times, and a sound one once.

## What remains of the forecast

Every home reports before it has heard a word of this storm. So its first wait must be named beforehand, and the best that can be known is the last storm. A node that has seen none has only calm.

- **The long spread.** Without it and its turns (`nolong`), *large* took 16.7 s, and 33.3 at the loss of a site, against about 14 and 21. *Collapse* took 85 s against 31. A spread storm arrives at the pace that was named, so it cannot show that a shorter one would have done. It still goes by the measured rate, now the median node's.
- **The short spread,** and the least first wait, for the reasons above.
- **The division of homes** goes by calm's rates. In the model it gave one of two like machines 40% more homes than the other, though we could not show that this cost time.
- A restarted node forgets what it has timed, and names the others' pace meanwhile.
