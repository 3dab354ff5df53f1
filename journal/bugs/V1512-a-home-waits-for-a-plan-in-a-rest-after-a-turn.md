# V1512: a home waits for a plan while frequency rests low after a turn to droop

Open. No fix has been tried.

- **Found by** `TestSellingSchedules/2874750`, in an audit at 1a9a2174. It shows under orders 1 to 4.
- **Symptom.** A region was cut off for over a lease, and turned from FCR-D to droop as a dip began. A second dip followed, and frequency then rested at 49.875 Hz for 47 s. One home waited 51 s to be re-armed with no fault in force, where 30 s is promised.
- **Cause.** We had guessed [V1191](V1191-no-plan-while-frequency-rests-low.md), and were wrong: the homes that wait are in the other region, and hold plans throughout. They were giving a timed response of `nordic-ffr`, which ran on through the 8 s between the dips.
  Their activation then lasted through the rest, until 129 s, so their report of the first dip was not made before that. The checker counts their wait from the first release.
- **Test.** The schedule is kept. Its mark covers only that storm's wait.
