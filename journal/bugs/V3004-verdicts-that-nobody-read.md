# V3004: tests threw the checker's verdict away, and FCR-N's schedules did not judge the reserve

- **Status.** Mended
- **Found by** an auditor of the tests.
- **Symptom.** FCR-N's seed 8100050 passed with 20% of its sale held, and 7% logged. With a score that was always 0, seven tests of eight passed. About 100 tests of whole clusters never asked whether a promise was broken.
- **Cause.** Each test had to remember to ask, and the schedules asked only about the last second.
- **Fix.** `play` fails on any broken check, unless a chore names it and says why. `known.Bug` cannot hide that failure.
  FCR-N's schedules demand 97% of the sale, less the ratings of liars and faulty sensors, in each second that is 30 s past every fault and dip. There must be 60 such seconds, and the log must have 85% of them, unless a home lies.
  Some record's energy must be judged, unless every home lost power. A mark is stale once its bug shows under none of orders 1 to 3.
- **What that showed.** Sixteen tests broke a check, each through something that the checker is not told of: a test's signal, a sale, a revocation, or a recording that a restore forgot. Harsh 7400005's mark was stale.
- **Seed 8100050 still passes.** Its two liars' ratings cover what it lacks of a sale of 18 kW, and promise 8 lets them take that much. The API reported the whole sale as armed.
- **Test.** Two planted bugs: a score that is always 0, in a fleet that strays by many points, and a shard that aims a tenth too low.
- **Cost.** A mark that does not show under order 1 plays its test up to twice more.
- **Not done.** A drawn schedule's score is still seldom judged, since its faults leave gaps. The floor of 85% comes from 22 runs, of which the worst had 94%.
