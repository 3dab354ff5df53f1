# K89: false alarms of the promise check

Open. They were found by reading, and in trials that were starved of processor. One of the three is mended.

- **Line 23, mended.** An enrolment took effect but got no answer, and the last roster was never read, so the device's record seemed a stranger's. The check now takes the first id that a statement gives such a name.
  A second id, a refused enrolment, or a last roster that lacks the device still fails. The test is `TestOnlyAnUnansweredEnrolmentExplainsAnUnknownRecord`.
- **Line 12, when an election or [a slow majority](C351-no-time-for-a-slow-majority.md) delays a change.** The only cure that we see is to start the change's lease later, which would pass histories that now fail. So [the rule](../promise-check/two-rulings.md) stays.
