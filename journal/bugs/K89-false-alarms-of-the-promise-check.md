# K89: false alarms of the promise check

Open. Those of lines 23 and 12 were found by reading, and in trials that were starved of processor. Each cure that we see would pass records that now fail.

- **Line 23.** An enrolment takes effect but gets no answer, and the last roster is never read, so the device's record seems a stranger's. Such a trial fails line 51 anyway.
  We tried taking the id from the first statement that gave one. That let a stranger's record pass under the name, so it was undone. `TestARecordNeedsAnIdThatAnotherAnswerGave` holds the rule.
- **Line 12, when an election or [a slow majority](C351-no-time-for-a-slow-majority.md) delays a change.** The cure would be to start the change's lease later. So [the rule](../promise-check/two-rulings.md) stays.
- **Line 104, which is mended.** A device is enrolled while a running event is settled, just as its shard comes back. [That revision cannot know](../promise-check/money-restarts-and-batteries.md#line-104) whether the event had ended.
- **Line 2, which is mended.** A home begins an activation on its fallback, takes a plan of no watts, and responds on its fallback once that lease has ended. The second checker held it to the plan.
  It was seen once, in [a run that was not starved](../promise-check/README.md#line-2-in-standby-the-second-checkers). `TestAFallbackComesBackOnlyAsAPlansLeaseEnds` forges it, and three like records that must still fail.
