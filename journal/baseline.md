# One published baseline, and records that say what they assume

## The problem

Four bugs about a home's energy stayed open through many fixes each: [H14](bugs/H14-gradual-resume-loses-the-baseline.md), [H55](bugs/H55-blip-not-paid.md),
[H70](bugs/H70-battery-resumes-gradually.md) and [H121](bugs/H121-thermostat-opens-in-a-response.md). Most of their failing tests had a twin with the same readings
and the opposite demand, so no rule could pass both. The record gave a figure anyway, with no word of doubt, against a baseline that no document defined.
Besides, a battery gave 87 Wh and its record said 31, since what it gave after the release was in no column.

## The options

| option | result |
|---|---|
| More guesses | Each earlier one mended a case and left its twin |
| One short rule: keep the old baseline until the draw has stood for 1.5 s, and pay no gap. 537 lines fewer | Refused. A battery whose demand had risen, called 1 s after its hand-back, gave 1,000 W of 3,000 and reported 2,981. Cars were paid double. It passed only because fourteen tests were loosened to "right, or says so", and the simulator's truth followed the device |
| **Publish the rule, follow loads and batteries with one mechanism, and have reports carry notes** | Chosen. [The rule](../docs/baseline.md). Every test that passed keeps its assertions |

## What each part gains by itself

| part | gain |
|---|---|
| One `climb` in place of a follower for loads and another for batteries; a car under 1 kW is still waking | H14's pause: 3,000 W, not 200 |
| A late, small first rise of a battery may be a ramp | H70's early call is within 2% |
| A reading expires after about 0.4 s, and not when the next read times out | H55's override is paid no longer than on a sound link |
| Notes, in an option that an older cluster skips | H121, and the rest of H14, H55 and H70, are stated and not hidden |
| The way back, as planned at the release | The missing watt-hours have a column, and show in the series. Measuring them would hold each report, and so the re-arming, for up to 45 s |

Five tests that were expected to fail asked for what no reading shows. Each now asks for the published figure and the right note.

## Against a twin

`TestReportsBoundWhatATwinShows` runs the real agent on invented equipment that knows what it would have drawn: 100 homes a cell, under a frequency that swings for 40 s.
A cell is the error in the sum, and then the mean error of a home.

| | batteries | heaters | cars |
|---|---|---|---|
| plain | −0.8%, 1.1% | −0.8%, 1.1% | −0.9%, 1.0% |
| each link hangs once, for up to 6 s | −5.1%, 5.2% | −3.7%, 4.0% | −3.7%, 3.8% |
| each demand changes once, by up to 1.5 kW | −1.9%, 7.1% | +0.6%, 5.9% | +0.5%, 10.2% |

No home is out by more than its meter's lateness, its stated unmeasured time and what no reading could show. The twin works out that last part, not the device.
Two cars in 100 are 10 and 16% short even in the plain world, and say `unsettled_baseline`: a meter with no noise, measuring once a second, made a ramp look ended.

## What was wrong on the way

- **A failed read was taken for a reading.** The agent passes one on with the draw at the baseline, which looked like a car that had come back. Its pause at 300 W then became its baseline,
  and 126 kJ were paid as 26. Leaving such reads out took cars with a hang from −7.2% to −4.3%.
- **The 5 s to come back were counted from a hand-back that had not got through.** Counting from its acceptance took them to −3.7%.
- **A baseline of charging ended after the draw had been judged against it.** In `TestNoLieHarmsAnotherHome/flood_hellos-droop` a battery's room ran out at the reading after its hand-back. The fall in
  its draw matched no setpoint, and so was taken for its return: 1,082 J for 1,170. Other changes had hidden it by moving the schedule, so it was traced at an older commit.
  `TestABatteryWhoseRoomRunsOutAsItIsHandedBackIsPaidUntilItObeys` tries every such moment.
- **The way back was too long when only an earlier response's remainder held the equipment:** 37.6 s for 33.0. The checker found it, from the physics.
- **The checker's first rule for the way back** missed a power cut just after the release, and one of no length.

## The device did not get smaller

The aim was to delete the remaining guesses. Each was switched off in turn, and each then gave a wrong figure where the readings show the right one:

| without | a test's case |
|---|---|
| hindsight for a load shed on its way back | 1,825 kJ paid for 915 |
| the heater's wait | 32.7 kJ for 26.9 |
| paying a gap that a reading closes | 26.7 kJ for 33.0 |
| timing a battery's lag | 62 kJ for 31, and 53 for 105 |

A note may not excuse that, so they stay. The two followers are gone, but with the notes the package is about 150 lines longer.
