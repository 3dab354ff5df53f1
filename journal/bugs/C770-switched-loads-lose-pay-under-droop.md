# C770: switched loads lose pay under droop

Open. Two attempts failed.

- **Found by** a tester of the books, as a lead: 800 mixed homes got pay factors of 0 to 0.58 in five dips.
- **Cause.** The fleet truly leaves the 3%, so the score is right. The loads' staircase has dents, in which it lies up to 6% under the line. And on a recovery of 12 mHz a second it lies 4 to 6% over: a load waits for 7 mHz and 0.3 s, and a car then takes seconds to resume.
- **Test.** `virtual.TestSwitchedLoadsArePaidInFullUnderDroop` is expected to fail.

Each row is the eight traces of `TestASoundFleetIsPaidInFullUnderEveryPreset`, with 800 homes, 200 kW and one seed.

| | traces paid in full | worst error | |
|---|---|---|---|
| mixed homes | 1 | 7.3% | |
| a load gives up its share while batteries could carry it | 1 | 10.5% | under drift the reserve fell to 90% |
| [V1](V1-a-small-regions-staircase-lost-pay.md)'s rules for placing steps | 3 | 5.7% | it mends most dents, but not the recovery. A test of a shrinking share failed |
| batteries alone | 8 | 1.8% | |

A shorter wait [makes relays chatter](../droop.md). The second attempt is worth finishing, but full pay needs cars kept off the line, and a shard cannot tell a car from a heater.
