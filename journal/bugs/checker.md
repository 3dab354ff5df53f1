# Verdicts on the changed checks and fault tests

These are on every change to `internal/sim` from 4872d94 to aa564d6, by someone who wrote none of them. New tests and kept schedules loosen nothing, and are not listed.
Each rule was read against the review's ruling, if it had one, and given doctored histories beside its author's. [The authors' account](../checker.md) says why each was made.

## Undone or tightened

| change | verdict |
|---|---|
| 3b613b1 took "all disks at 800 ms" out of `TestARotationOnSlowDisksLapsesNobody`, and made the rest long only | **Undone.** No reason was given, and the review's test has that case. It passes in orders 1 to 3 |
| 0e4f6ae allowed `no_share` for a share that was taken after the last checkpoint (B17) | The checker was wrong, but the rule was **too wide**. It passed `no_share` for a report that names the plan with the share, and for a home that lost nothing but never reached its step. Both now fail, in `TestDoctoredHistories`. That tightening has had no second reader |
| Six schedules of B11, B12 and B16 to B18 were called kept | They were not. They are now |

## Rightly changed

| change | verdict | what was tried |
|---|---|---|
| 716765e: a sustain time counts from the home's own response | The ruling's patch, line for line | 0.2 s later fails, and so does a home with no response of its own |
| 716765e: undated power is scored for one more tick | The same | Its author's history: 20 W more fails |
| 716765e: with no majority, a contract's lease begins when it is confirmed | The same | A majority that is lost later, or long before, excuses nothing. Three nodes that are struck in turn within 8 s do count as lost, as in the ruling |
| 3d01cc9: a meter's boot that nothing connects | As ruled. It only permits `unplaced` | `missing` there fails, and so does `unplaced` if the nodes kept their clocks |
| 3d01cc9: a thief's plan is held to the envelope's sustain time | The checker was wrong: the thief grants an hour, and a home cannot know better | The same lateness fails if the thief forged another version |
| 3d01cc9: a sloping spike need not be an event | The checker was wrong. The limit is the 150 ms of a sheer spike | A dip behind a spike, a dip whose onset overshoots, and a V of 300 ms all still need a statement |
| 3d01cc9: a cut of some homes excuses only their ratings; `faulty-sensors` has 5%; `sustain-ends` allows 2.5% | Stricter. `just-outlasted` keeps its old 3%, which is H20 | `sustain-ends` passes in three orders, and `faulty-sensors` in one |
| e83431c: a cap is excused only after the latest sound release | Stricter | A home that rests, and is cut by 4%, fails |
| e83431c: `unplaced` for an activation that ran on from an earlier event | The checker knew no such case, and `missing` there is false | It fails for another home, in both events, if paid twice, and at 49.862 Hz. The checker still passes `missing` there, as it always did: `TestEnergyIsSettledThoughFrequencyRestsAtTheReleaseLevel` does not |
| 3b613b1: `TestStatesWithNoMajorityRaiseAnAlarmAndAreKept` expects no token to be confirmed | The test was wrong: it demanded N3. It keeps every other demand | Read |
| 3b613b1: the thief signs its offer, and a drill overwrites the contract | They follow the new protocol. An unsigned offer would have tested nothing | Read |
| f3a1415, 39a499b, fe62ef9: planted bugs follow the code | Each plants the same bug, and must break the same promise. Two more no longer fitted after 85a8f6b, and are mended | All five were built and played, and are caught |

`contained` was not loosened for slow 9700035 or harsh 9700021.
