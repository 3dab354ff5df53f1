# Money, restarts, slow nodes and shared batteries

The release with format 4 promises five new things, and the check played almost none of them. A reader who had written none of the product listed them from the manual, as lines 149 to 161.

| promise | what the check had | what it gained |
|---|---|---|
| money | the month's watt-hours and joules (123, 130), and no price | 149 to 152 |
| restarts | one node while two are down (119), and all five together (54) | 153: several together while two stay down |
| a slow node | a slow link is named (141, 148) | a slow processor (154), and no lapse under either (155) |
| FCR-N | rules in the second checker, which no trial reached | the trial `batteries`, and the operators' answers (156, 157, 161) |
| the shared battery | the same, for its baseline | that it keeps its share (159), and the bounds of a slow one (158) |
| capacity in operators' answers | all of it, for dips (8) | the same for FCR-N |

## Where they are played

| option | |
|---|---|
| Add the faults to trials that exist | It redraws their schedules, and a crash in an outage does not fit beside `site`'s old disks. Only prices were added so, which change no fault |
| One new trial, to keep two rounds of nine | A starved node, three crashes and 900 batteries in one record would leave any breach with many suspects |
| **Two new trials, and ten at a time** | Chosen. Nineteen still take two rounds on 30 cores. `batteries` lasts two minutes longer than the rest, so it starts first and ends within the second round |

## How money is judged from outside

- **The history has no offers,** so equal pay is judged by the file's own `offered_wh`. We first meant to divide the homes' part by the sum of those, but each is rounded, and the sum's error falls on the large homes. The rule instead looks for one rate that fits every home.
- **A running sale's revenue rises between any two reads,** and a later dip changes its hour's pay factor. So "the same after failures" needs a block that has ended, and compares only answers with the same factors.
- **A home's part of FCR-N stays open** for as long as tallies may come, which is longer than a trial. Only its revenue is compared.

## The slow battery

Line 1 gained an exemption of 2.5 s for slow batteries, while the list still said that no line is ever weakened, and line 78 that the probe refuses them. It is a weaker promise, and the list now says so.
The second checker had the exemption, but no forgery for it. It also did not ask which product a slow battery served, so one could have taken 2.5 s over FFR. It now does, and six forgeries stand on both sides of 1 s, 2.5 s and the product's 3 s.

## Line 104

[One run](README.md#the-run-at-20bd9352) failed it for three devices. Its record was not kept, so this ruling rests on that tracing, the manual and a reading of `settlement.membership`.

The revision was of a running event, and its trace ended 0.8 s before the devices were enrolled. The dip really ended 0.2 s before they were, but the revision could not know that. A record would have been wrong, and leaving them out would have been a guess.
The cluster learnt of the end before the call returned, but a revision rests on the trace that it began with, and the next six left the three out. The manual gives that status when "an unread clock" hides the answer. So the product was right, and the rule was wrong to know only of faults of the meter.

The new rule adds that one case. The revision must list an open end of its trace, and have been asked for before any answer showed the event as over. The enrolment must lie between that end and the settling's, with a fault of nodes within 5 s. Seven forgeries each take away one of those, and fail.

## A plan that came after its own lease

In the first run of `batteries` the second checker failed 16 moments in 9 homes, for a few watts of FCR-N with no lease. The one that we read had just taken a plan of no watts and no lease, in reply to an old request.
The checker searched back through a home's plans until one had ended too long ago. That one seemed to, so it never reached the valid plan before it. Such a plan now only ends the last, and all 16 are gone. `prearm sim check` had found no breach.

## Rehearsals

The writer of these lines played each on three cores, beside other work. They show that the trials can be played and judged, and are no run of the whole check.

| commit | seed | trial | verdict |
|---|---|---|---|
| b9204055 | 6501 | `restarts` | Held. The starved node was named after 2.6 s, and until 12 s after it recovered. The block earned the same to the cent through three crashes and two wiped disks |
| b9204055 | 6501 | `batteries` | **Broke 26,** by `prearm sim check`: three records of dips in which the line moved were 3 to 5% low. That fault was known. It also raised the false alarm above, and one of 156, from an overflow in the new rule |
| b9204055 | 6502, 6503 | `disks`, `links` | Held |
| 8b0c9f80 | 6504, 6506, 6508 | `batteries` and `restarts`, twice each | Held. That commit has the fix of the energy |
| b9204055 | 6505, 6507 | `grow`, with prices, and `site` | Held |
| 94cf139f | 6509 | `batteries`, timed so that a quarter-hour ended in its sale | Held |

`doctor` caught all of its forgeries of `disks` but one, whose pattern no longer matched a month's answer and so forged nothing. That pattern was mended.
No priced block has been played across the end of an hour. The other thirteen trials were not played, and nor were ten at once.
