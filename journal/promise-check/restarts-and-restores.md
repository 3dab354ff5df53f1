# The ruling on line 52, and a trial of backups and removals

The reader wrote none of the product's changes.

## Line 52: the system was wrong

At 4e285f8b the check found no change confirmed for 12 s, in five of which only one node was down. Two others had restarted 2.2 s before the leader was killed.
The check gives a restarted node 2 s to count again. The line's exemption speaks of 5 s.

| option | verdict |
|---|---|
| Give a restarted node 5 s | No. The 5 s are [the pledge's](../pledges.md), and are for a third restart while two nodes are down. They came into the list with that feature, to promise *more*. The check of 7561ec7a gave 2 s, and no later document may weaken a line |
| Count a node as back once it says that it has caught up | No. A system that got slower would then excuse itself |
| **Keep 2 s, and make a restart quicker** | Chosen |

The answers of `GET cluster` in the record show where the time went, in seconds from each process's start:

| | first seat open, by | last seat open, by | census could end |
|---|---|---|---|
| node 4 | 1.7 | 1.7 | not before 2.5 |
| node 3 | 1.9 | 1.9 | not before 2.5 |
| node 2, later | 2.0 | 2.3 | 3.0 to 4.2 |

Each replica began its 1.1 s of silence only when it had been opened, and they were opened one by one. But the silence need only outlast the votes of the node's *last run*, which had ended before this one began.
The release had the same order of steps, and no run of the check had shown it. A slow opening had also broken line 15 once, in `amend`.
Since e32a87c7 the silence counts from the start of the process.

**A wrong guess:** that the two had passed their census, and that an election then failed. Their logs say `started` 1.1 s before the kill. That line comes before any seat is open.

## The forgery that was missed

"A stand-down is forgotten" edited the last read that showed one. In the last run that read overlapped the re-arming, when either answer is right.
It now edits the last read that ended before the re-arming was asked for, from a node that was in touch. The same record then catches it. The rule was not changed.

## The trial `upkeep`

No trial had taken a backup, or removed a node.

| question | options | chosen, and why |
|---|---|---|
| When to restore | In the middle, with the homes running; or after the simulator has stopped | Afterwards. The simulator owns its nodes' folders. The price is that no home meets the restored cluster |
| What the restored cluster must hold | What the old one held at its end, from a quiet backup; or what was confirmed before a backup that was taken under load | The second. Each answer counts as a read that lasted as long as the backup, so the rule for registers judges it |
| Which nodes to remove | One of the first five; or added ones | Added ones. Operators and faults use the first five |
| When to ask for the removal | Once the drain is over; or five times a second from its start | The second, so it comes at the first moment when it is allowed |

In its first run, with seed 8801, both nodes were removed. A backup from the peak of the fifth storm restored the 25,791 reports that had been called saved by then, of 26,000. All 21 forgeries are caught.

That run exited with 1, through two mistakes in the new rules. They expected a refusal to exit with 1, and it exits with 2. And the simulator counts a removed node's exit as a crash.
Its end is now left out of the history, if it ended once and had said why.

## What was added later, and what it found

The documents then gained four promises, and the check followed: a restart a second after a site's loss (119), each home's energy in a month (130), filtered lists during a move (131) and the length of a timed event (132).
`site` has one more restart, 2 to 3 s after the loss. In `upkeep`, two regions swap products for one block. The other faults that a seed draws are as before.

| line | in | what | since |
|---|---|---|---|
| 44 | `grow` | A filtered list lacked a device whose move had begun as the list was made | mended at e757fcf1 |
| 15 | `products` | A region that turned to a product for batteries, just after a dip, could deliver 85% | mended at e0e5541a |
| 19 | `site` | One lease of 24 s lapsed. A storm had taken 4 s, so the home was told to wait as long between resends, and two of its gateways were dead | mended at ba3c5c8d |
| 15 | `upkeep` | A swap that began in a dip took the fleet's reserve to 54%. That is the price of keeping promise 5 in it | **open**, as C291. The check does not excuse it |

**The swap changed the new trial once.** Its five dips were 39 s apart, so some load was always off, and the change of contract outlasted the trial. Line 109 allows that wait, but its rule expects the change to be over at the end.
The rule was kept, and the trial has four dips, 52 s apart.

**Not traced.** In one `upkeep`, bookings of blocks piled up from the swap on. About one a second was confirmed, and 10,600 tries got 412. No answer was wrong.

## Still not played

- **124, prequalification.** Neither checker knows of a test's signal, so each would call every response false.
- **126, a stolen node.** It needs a node that lies, which only the project's own tests can build.
- Signing in (128), the first revision after half an hour (129), `recover`, and replacing a node.
