# Equipment that had slowed since its probe went on offering

- **Status.** Mended, but for the first response of a battery or a heater that has slowed since it was last commanded, which no reading can foretell.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A relay that came to take 0.9 s for a read stayed armed, with no note, though it could not have responded within a second.
- **Cause.** In service only the sensor's speed was watched.
- **Fix.** Each read is timed. If two in a row are slower than the probe's slowest, twice the excess is added to the time to respond, and the offer is withdrawn while that is over a second.
- **Tests.** `agent.TestEquipmentThatAnswersTooSlowlyIsNotOffered`, which fails without it.
- **Run again.** The real agent goes to standby and says why, and is armed again within 4 s of the link being mended.
- **Cost.** A home on a poor network is offered less often. Only the link is watched: power that rises more slowly than in the probe, as with another car, shows only in a response.
- **Attacked.** With real agents. An inverter that took 15 ms for each request, and only just passed its probe, was armed. A car that came to take 1.5 s stayed armed, and its record gave a `to_full_ms` of 1,626. The first case was not run again.
- **Second fix.** A response is late if the equipment had held a command for the whole of its part of the second, was still under 90%, and got there afterwards. The offer is then withdrawn until the next probe, or the end of the charging session. A file keeps that across restarts.
  - *Tests.* `agent.TestEquipmentThatHasRespondedLateIsNoLongerOffered` fails without it. It also shows that a slow link, a weak battery and one that is just in time stay on offer.
  - *Run again.* A real car and battery that came to take 1.5 s stayed armed before. Now both go to standby and say why, stay so after a restart, and are armed after a new session and a probe. A car that took 0.7 s stays armed.
  - *Cost.* One late response takes a battery or a heater off offer until someone probes it.
  - *Attacked.* With real agents on heaters. One whose link was away for 1.2 s as it responded, and one whose agent was stopped for as long, stayed on offer. Sound ones with a slow or stalled power meter were withdrawn: see [H90](H90-slow-meter-took-a-sound-home-off-offer.md). A change of the home's own load was judged only by reading, and showed nothing.
- **Open.** Equipment that is not commanded shows nothing of how fast it would obey, so only repeated probes could foresee the first late response. `agent.TestEquipmentWhosePowerHasComeToRiseSlowlyIsNotOffered` is expected to fail.
  Such probes were [built later](#an-attempt-at-the-first-late-response-exercise-on-a-timer), and cannot end the bug: equipment that slows after the last of them gives the same readings as sound equipment until the dip, so both are offered or neither is.
  Power that rises over 1.5 s after the command is read only once a second, so up to a second of it is not paid: 8% of a dip of 14 s, with a real agent.
  The same car is offered again in its next session. A response is not judged if it never reaches 90%, asks for under a quarter of the rating, or changes its command before it is obeyed, as under droop.
  Nor is it judged if the reading stays just the same until the equipment obeys, and that is within 3 s. Judging that withdrew sound homes (H90). `agent.TestLateEquipmentWhoseMeterShowsNoChangeIsNoLongerOffered` is expected to fail.
  That is the second fix's test in its first form: a steady meter, all five cases, and the looks after a restart and for the next car. Only its lag of 1.2 s fails.
- **Third fix.** No reading counts for over 3 s, so a meter that may be staler than that is no excuse. A response that is still not shown 3 s after its command is late, whatever the readings.
  - *Test.* `agent.TestNoPowerMeterExcusesAResponseThatIsSecondsLate` fails without it, after the dip and after a restart. No real agent was run.
  - *Cost.* Sound equipment whose meter stalls for a response's first 3 s is withdrawn until it is probed.
  - *What failed.* For the lag of 1.2 s, the meter was cleared of blame if it showed every hand-back within 0.15 s. The test then passed in its first form. But a meter that keeps each measurement for a second or two can show a hand-back at once:
    71 of 400 sound homes with such meters were withdrawn within three dips, against none, and H90's test failed. It was not kept.
  - *Attacked.* With real agents. A battery and a heater with steady meters that came to take 4 s were withdrawn, and said why. Sound ones that lost every request for 1.8 s, just after the command, stayed on offer. A changing command and a stalled agent were judged only by reading. Nothing was found.
- **Last fix: [offer only what was seen to work](../seen-to-work.md).** Each car is tried before it is offered. Every response is judged, under droop too, and the offer is then held to what was metered within the second. The probe refuses a slow power meter, so none is an excuse. `TestLateEquipmentWhoseMeterShowsNoChangeIsNoLongerOffered` passes unchanged. Of what is called open above, only the first test is still expected to fail.

## An attempt at the first late response: exercise on a timer

[`exercise.patch`](../../experiments/variants/exercise.patch) commands equipment to its whole offer every 120 to 220 s, at random, while frequency is calm. The command ends as soon as it has been judged, by the rule that judges a response.
The home stays on offer and keeps its baseline meanwhile. The marked test allows no period over 240 s. All figures are from the agent in virtual time, on a model of a 5 kW battery (`go test ./internal/agent -v -run TestExercise`).

| | without it | a quarter of the rating | the whole offer |
|---|---|---|---|
| the marked test, with its assertions unchanged | fails | passes | passes |
| a battery that has slowed stays on offer, at 20 phases | until its next response | 10 to 194 s | 10 to 194 s |
| one whose power rises by only 2 kW a second | the same | **stays on offer**, and gives 1,700 W of 3,000 W | is found |
| exercises an hour | 0 | 21 | 21 |
| unpaid discharge a day, with a lag of 80 ms and of 600 ms | 0 | 18 and 105 Wh | 70 and 420 Wh |
| a dip in or just after an exercise, at 20 phases | | gets its share | gets its share |

The first guess was that a small step would do. It shows a delay, but not a slow ramp.

**It was not kept.** It passes the test, but a dip in the minutes after the slowing is still answered late. For that, every sound home takes 500 steps of full power a day, where events ask for about one.
A heater's relay would open under load as often, for as long as it heats. Two of the agent's tests fail, both because equipment is commanded with no dip.
A period that owners could bear, such as a day, gains little: at 300 events a year, a home that holds a large share is judged about as often already.
What is left is one late response by each home that slows, and its record's `to_full_ms` shows that.

## A second attempt: nudge first

Exercise lost on its cost. So [`nudge.patch`](../../experiments/variants/nudge.patch) moves a battery by only 2% of its rating, on the same timer, and asks for the whole offer only if that comes late.
A nudge alone never withdraws an offer, so a noisy meter should cost only an exercise. The model and the command are those above.

| | the whole offer | a nudge first |
|---|---|---|
| the marked test, with its assertions unchanged | passes | passes |
| a battery that has slowed stays on offer, at 20 phases | 10 to 194 s | 16 to 200 s |
| a sound battery's 500 steps a day are each of | 5,000 W | 100 W |
| unpaid discharge a day, with a lag of 80 ms and of 600 ms | 70 and 420 Wh | 1.4 and 8.4 Wh |
| one whose power rises by only 2 kW a second | is found | **stays on offer**, and gives 1,700 W of 3,000 W |

**It was not kept.** It costs a fiftieth as much, but passes the test only because the test's battery is late by a pure delay. Power that truly rises slowly goes unseen.
A relay cannot be nudged, so heaters and cars gain nothing over exercise. `TestTheOfferIsWithdrawn/by_a_stuck_sensor` and `TestACarIsOfferedOnlyOnceItHasBeenSeenToStopInTime` fail with it.

**No agent can end this bug.** Take any agent that offers a sound battery at the moment of some dip. Let a second battery be the same, but slow down after the last command before that dip has ended.
Every reading is the same until the dip, so the agent offers it too, and it is late. Trials only shorten the time in which that can happen, and a trial vouches only for a step of its own size.

## The record says so

A record whose response took over 1 s to show full power now has the caveat `late`. A revision from before the upgrade keeps its bytes.
`settlement.TestARecordSaysThatItsResponseWasLate` fails without that. `agent.TestEquipmentThatHasSlowedReportsItsLateResponseAndIsWithdrawn` guards the report and the withdrawal. The marked test stays, since the response is still late.
