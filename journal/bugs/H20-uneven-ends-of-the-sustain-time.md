# H20: load comes back a little too fast after the sustain time

- **Status.** Fixed: the moments are spread over 75 s, and not 45. See [the slower return](../slower-return.md). Three earlier attempts, below, kept the 45 s.
- **Found by** the author of the checker's tightening, in virtual time.
- **Symptom.** Held to the promised 2.5% of the contract a second, `TestScenarios/just-outlasted` passed at 2.46% and failed at 2.51%, with 12,000 homes. It had always allowed 3%.
- **Cause.** A response that outlasts the sustain time ends at a moment that the home's id fixes. A perfect ramp from 105% is 2.33% a second, and chance adds to that. A shard evens out restore slots, but not these moments.
- **Test.** `virtual.TestLoadComesBackNoFasterThanPromisedAfterTheSustainTime` has 400 homes, and failed every time. `just-outlasted` is held to 2.5% too.
- **The attempt that failed.** A home took its moment from the restore slot that its shard had chosen, shifted round the 45 s to fit the sustain time. With 400 homes load came back at 3.4% to 3.6% a second in five runs, where it had been 2.7% to 2.8%.
  With 12,000 it was 2.49%, in one run. Why the small fleet did worse was not found. The change was dropped.
- **A second attempt.** The shard summed its plans by their homes' own moments, and raised no share that would put over 24.5% of its budget in any 10 s. That needs no change in the homes. With 400 homes, three seeds and a dip 4 s or 304 s after arming:

  | | load came back at | least deliverable |
  |---|---|---|
  | as it is | 2.8 to 3.1% a second | 100% |
  | the cap, but not for filling a gap | 2.7 to 3.7% | 98% |
  | the cap, always | 2.6 to 2.7% | **91%** |

  The margin between an even ramp and the limit is 2% of the contract, which in this fleet is one charger. The cap cost the reserve, and still missed. It was dropped.
- **A third attempt.** The shard chose between two moments. A home took its moment from its slot, as in the first attempt, and the shard evened the slots round the circle of 45 s, so that any shift of them is as even. That needs no new field.

  | load came back at, a second | as it is | with the attempt |
  |---|---|---|
  | after the sustain time, 400 homes, 12 plays | 2.66 to 3.47% | 2.69 to 3.04% |
  | after the sustain time, 12,000 homes, 3 plays | 2.42 to 2.56% | 2.39 to 2.43% |
  | after an ordinary release, 400 homes, 6 plays | 2.54 to 2.83% | **2.60 to 3.10%** |
  | a thief's greatest fall as the sustain time ends, 12,000 homes, 1 play | 5.8% | **7.8%** |

  It helps a large fleet, but no play of the small one kept to 2.5%, and the ordinary release, which is far more common, came out worse.
  [A thief also gets more to aim with](../restoring.md#a-dip-that-ends-near-the-sustain-time): by arithmetic, one that puts homes on both ramps could reach 16%, where it now could 13%. It was dropped.
- **What is left.** The third row shows that 400 homes miss 2.5% even in slots that the shard has evened out. So a choice of two moments with a field of its own is unlikely to pass the test either, and would give a thief the same aim.
- **Attacked.** By reading only, and no run was repeated. The arithmetic holds: 105% over 45 s is 2.33% a second, which leaves 1.7% of the contract in 10 s. The page then showed two attempts that failed. It does not show that no fix is possible, and does not claim to.
