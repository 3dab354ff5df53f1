# Manage customers with a token

## The problem

A trial as an aggregator found that daily work needed the root key, which the guides say to keep offline. Moving a customer took it, and so did the only way to remove one, a revocation.
A customer who came back needed a new name and a new key. Enrolment ignored tags. Nothing knew that a battery and a heater were one customer's.

Promise 9 sets the terms: whatever a token does must be undone without visiting a home.

## What was built

- **The role `customers`** lies between `read` and `operate`. Roles are stored as numbers, so it has a new number, and a list gives the order.
- **A removal** is a flag beside the suspension. The home gets no share, no fallback and no vote, and keeps its key. Once its lease has ended it leaves the counts, so unplugged homes raise no alarm.
- **The fleet group's log rations tokens:** 2% of the devices a day for removals and returns, and as many moves, up to 1,000.
- **The audit log names every device** that is removed, returned or moved. `customer undo` reads it to find how each stood before a theft. `device confirm` reads a copy to repeat what a restore forgot. A shard that loses entries gets them from [the annals](annals.md).

## The options

| question | option | verdict |
|---|---|---|
| the aggregator's id | a new field of each member | It needs a place in the snapshot, the parcel and the annals, a way to erase it, and an edit for every home that is already enrolled |
| | a tag, `customer=ID` | The fleet group's state keeps each home's last tags: 71 MB for a million different ones, against 11 MB for twenty (`BenchmarkTheTagsOfAMillionHomes`). A thief could also replace it, and old tags are not kept |
| | **the device's name, up to a slash** | Chosen. It stores nothing, no token can change it, and homes that are already named after their customers need nothing done |
| finding a customer | an index by prefix | Not built. It would be more state in each shard, to save a millisecond or two in each |
| | **every shard scans its names** | Chosen, as the console's search does. The cost is that every shard must answer. `POST /v1/removals` takes ids, and needs only their shards |
| removing | a revocation that a token may sign | The home hands its equipment back for good, so undoing it means a visit |
| | a suspension | `resume-all`, the remedy for a thief's suspensions, would bring back every customer who had left. A token that returned a home would also lift an operator's suspension of a faulty one |
| | **a flag of its own** | Chosen |
| the rate | each node's limit of ten changes a second | Kept, but one change names 1,000 devices, and a thief can ask five nodes |
| | an allowance for each token | Whoever may make tokens then has 256 |
| | **one for all tokens, in the log** | Chosen. A thief can spend the day's, which is also how the rightful user notices. `token reset` refills it |
| tags at enrolment | an edit after it | Not atomic, and one command for each different set of tags |
| | **in the enrolment's order** | Chosen. The annals take them out of the page, as they do an edit's, so that `device forget` still erases them |

2% is a judgement, not a measurement. It is far more than a day's ordinary losses of customers, and a fleet usually has about twice its contract on offer.
Moves have a lower ceiling because a route is kept for good: tokens may use 50,000 of the 100,000, which takes a thief seven weeks.

## A week's booking

The most blocks were 336, a week of half hours. They are now 772: a week of quarter-hours, the rest of today, and the hour that the clocks go back.
The dry run is the booking's own route with `dry_run=true`, and runs the same checks. The preview of `contract set` was not reused: it warns where a booking refuses, and would print 672 tables.

Checking a week took 2.0 s for 100 regions, and 0.21 s for nine. Half of that was copying results and blocks in loops. Without the copies it takes 1.0 s and 0.17 s (`BenchmarkCheckingAWeekOfQuarterHours`, one or two runs on a crowded machine).

## Times

Five real nodes and the client shared six cores with other work, at a load of about 110, so these are upper bounds. There were nine regions, and no home was checking in. Ranges are of three runs.

| job | 1,000 homes | a million, one run |
|---|---|---|
| `device enroll`, with tags | 0.54 s | 523 s, and 411 s of the nodes' processors |
| `customer show`; through the API | 0.15 to 0.19 s; 0.08 to 0.09 s | 1.1 s; 0.48 s |
| `customer remove`; through the API | 0.21 to 0.29 s; 0.11 to 0.17 s | 1.4 s; 0.76 s |
| `customer return`; `customer move` | 0.21 to 0.32 s; 0.31 to 0.32 s | 1.6 s; 1.4 s |
| `customer undo`, of 18 changes | 0.53 s | not run |
| `feed`, from the start; its first page through the API | 0.10 to 0.14 s; 0.03 to 0.07 s | not run; 0.51 s |
| from starting `customer remove` until a waiting reader has its item | 0.17 to 0.22 s | not run |
| `contract book --dry-run`, of 6,048 rows; through the API | 0.89 to 0.98 s; 0.28 s | not run |
| `contract book`; through the API | 1.5 to 2.1 s; 1.3 s | not run |

The run at a million was stopped to free its cores. A booking's cost goes by regions and blocks, and not by homes. Enrolling was not timed beside one without tags. [Two thirds of its work](operators-jobs.md) is pair keys.

## Wrong guesses

- **That a customer's limit of 100 devices could count them all.** A thief who enrolled 101 under a customer's id would have blocked that id for good, since revoked devices keep their names. They no longer count.
- **That a replay need order only what differs.** After a loss in the fleet group a shard can remember a removal that the audit log lacks, and a later undoing would have returned that home.

## What is left

- A removed home has a row in every event until the authority revokes it. [Its status is now `removed`](bugs/O2100-a-removed-home-is-missing.md), and was `missing`.
- Between a restore and `device confirm`, a customer who left after the backup can be given a share. A replayed removal is the authority's in the new log, so if the first was a thief's, `customer undo` no longer sees it.
- Tags that a thief has replaced come back only from the aggregator's own records.
- `customer undo` and `device confirm` read the whole audit log, and ask about each device by itself.
- The console shows the state `removed`, but has no button for it.
- Each change of the schedule still logs all of its blocks. So booking the most blocks one by one is over five times the work that it was, and the allowance for listing them again has grown as much. `TestTheMostBlocksCanBeBookedOneByOne` and `TestOvertakenChangesLeaveTheAllowanceOfBlocksAsItWas` had not ended after 100 s on three crowded cores. Logging only the blocks that change would mend both.
