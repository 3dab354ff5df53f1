# A sound fleet gave 103.03%, and lost a hundredth of its pay

- **Status.** Open. No fix has been tried.
- **Found by** `virtual.TestASoundFleetIsPaidInFull/8` under order 1, which keeps its seed and its assertions, and is expected to fail. The other 19 seeds pass.
- **Symptom.** 600 homes sell 300 kW. The first dip peaked at 103.03% of that, and its pay factor was 0.99. No promise broke.
- **Likely cause,** not traced. The planner lets a raise go to exactly 103%, which is where [full pay](../full-pay.md) ends. It also ignores a rise of up to 2% in a switched load's draw. So nothing is left for such a rise.
- **To try.** Stop raises short of the tolerance by that 2% of the planned switched load. [C239](C239-relays-that-rise-together-in-a-cut.md) wants such room under the ceiling too. Either changes every fault schedule's course.
