# V1604: an emptied region was refilled late, since a stuck sensor held up a move

Fixed.

- **Found by** `TestEmptyingSchedules/2874773`, under about one order in three.
- **Symptom.** The added region had no reserve at 102 s, 61 s after its share began. It was whole at the end of the run.
- **Cause.** The simulated operator makes each move only when the last has ended. Its third took every home out of the region, and the fourth refills it. All but one home had gone by 81 s.
  That one had no share, but a stuck sensor, and a home does not move in a dip until 15 s of others' calm belie it. The ledger timed its claim afresh at every check-in, for as long as a quiet spell was yet to begin. So it left at 106 s.
- **Fix.** The first claim's time is kept until that spell begins. And a claim that is first heard 15 s into a calm is belied as soon as the evidence covers that moment.
- **A wrong guess.** This page first blamed the operator, and a load that was still off.
- **Test.** The schedule is kept. It passes under orders 1 to 8, and failed under order 2 just before the fix.

## Two like cases that are left

Both fail the same demand, 61 s after the share began, at c7b063a7. They are kept, and marked as [V3010](V3007-schedules-that-still-fail.md).

| `TestEmptyingSchedules` | fails under orders, of 1 to 3 | under order 2, the four moves were asked for at | the region had |
|---|---|---|---|
| 8820021 | 2 | 28.6, 73.5, 83.1 and 92.7 s | 2.5 kW of 16 at 99 s |
| 5300015 | 2 and 3 | 10.7, 74.3, 85.9 and 99.4 s | nothing at 98 s |

The first move waits for loads that a second dip has kept off. Each of the others takes 10 to 14 s, and the simulated operator asks for one only when the last has ended. The third empties the region, and the fourth refills it.
In 5300015 the operator had not yet asked for the fourth, so no cluster could have armed the region. Only quicker moves would pass. They are now [a sixth quicker](../new-seeds.md#where-a-moves-time-goes), which is not enough.
