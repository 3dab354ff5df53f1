# One feed for a back office

## The problem

Only capacity was streamed. To hear of an event, a statement, an alarm or a changed device, a back office had to poll four lists and compare them. The audit log has most of it, but as text, with no alarms, and with only the first and last names of an enrolment.

## What was built

An entry of the fleet group's log that has news gets the next number, and its deposit on disk is filed under that number too. The news is added to the audit entry's deposit. For devices nothing is added: the page of [the annals](annals.md) is the news, so an item comes only once the shard has obeyed.
Events and alarms are compared before and after each command, so no rule has to remember the feed. The state gains one number.

A cursor is an entry's number, a count of its items, and a checksum of its deposit.

## The options

| question | option | verdict |
|---|---|---|
| where the items are | each node compares the lists | Nodes would disagree on the order, and miss whatever came and went between two looks |
| | a ring in the replicated state | Every snapshot and every comparison of hashes would carry it. By its encoding a million enrolments are about 9 MB, and a ring that is small enough lasts hours |
| | **the history on disk** | Chosen. New seats and backups already copy it |
| the transport | webhooks | The cluster would keep a queue and a secret for each receiver, and call addresses that a token has named |
| | server-sent events | OpenAPI gives their items no types, so a generated client gets a stream of bytes |
| | **a request that waits** | Chosen. It is typed, passes any proxy, and resuming is the ordinary case. A reader is woken by the entry itself |
| noticing a restore | the epoch in the cursor | It refuses cursors from before the backup, which are good. Two restores of one backup can also have the same epoch |
| | **the deposit's checksum** | Chosen. A good cursor goes on, and meets a `gap` item. A forgotten one gets a 410, even once its number has been given again |
| who answers | any seat | A seat that is behind cannot tell a forgotten cursor from one that it has yet to reach |
| | **the leader** | Chosen. It proves that it leads only before it refuses a cursor, names an end, or answers without waiting. So a follower adds nothing to the log |
| the generator | OpenAPI Generator | It needs Java. Not tried |
| | **openapi-typescript, with openapi-fetch** | Chosen. It took the description as it was, and the example passes `tsc --strict` and ESLint's strictest typed rules |

## Costs

Decoding a million enrolments takes 2.1 s (`BenchmarkReadingAMillionEnrolments`, one run on a crowded machine). [Daily work](daily-work.md#times) has the times through the command and the API.

## Wrong guesses

At first each of the meter's posts copied all the events to compare them, which took 5 ms with ten years' 73,000. That seemed small, but `TestTheWorkOfAPostDoesNotGrowWithWhatIsStored` failed, and rightly: a flapping meter makes 8,640 events a day.
The meter now notes the first event that a post comes near, and only those from there on are compared.

The first cursor always counted its entry's items, so each request decoded that entry again to learn that nothing was left. After a large enrolment that is megabytes, every two seconds, for each idle reader. A cursor now says when its entry is finished, and only the checksum is worked out.

## What is left

- The feed serves its last million entries, but nothing deletes older ones: they share their deposits with the audit log and the annals, which are kept for good. Only alarms and events' ends add deposits of their own.
- Items name devices by id. Most orders have no names, and asking the shards for them would make the feed wait whenever one is away.
- It does not tell of a home that goes off line. Only its shard knows that, and a region's outage would be an item for each home.
