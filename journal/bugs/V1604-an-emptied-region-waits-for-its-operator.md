# V1604: an emptied region was refilled late, since a stuck sensor held up a move

Fixed.

- **Found by** `TestEmptyingSchedules/2874773`, under about one order in three.
- **Symptom.** The added region had no reserve at 102 s, 61 s after its share began. It was whole at the end of the run.
- **Cause.** The simulated operator makes each move only when the last has ended. Its third took every home out of the region, and the fourth refills it. All but one home had gone by 81 s.
  That one had no share, but a stuck sensor, and a home does not move in a dip until 15 s of others' calm belie it. The ledger timed its claim afresh at every check-in, for as long as a quiet spell was yet to begin. So it left at 106 s.
- **Fix.** The first claim's time is kept until that spell begins. And a claim that is first heard 15 s into a calm is belied as soon as the evidence covers that moment.
- **A wrong guess.** This page first blamed the operator, and a load that was still off.
- **Test.** The schedule is kept. It passes under orders 1 to 8, and failed under order 2 just before the fix.
- **A like case that is left.** `TestEmptyingSchedules/8820021` fails the same demand under order 1. Its first move rightly waited until 71 s, for a load that was off. The next three took 8 to 14 s each, so the refill was under way at 99 s, and whole at 103 s. That schedule is not kept, since it still fails.
