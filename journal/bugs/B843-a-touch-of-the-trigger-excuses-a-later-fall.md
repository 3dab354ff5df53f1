# B843: after a touch of a timed trigger, a fleet that gives nothing can be paid in full

Fixed.

- **Found by** a tester of [B412](B412-a-slow-fall-pays-nothing.md)'s fix, on five real nodes, in two runs of two.
- **Symptom.** Under `nordic-ffr`, frequency touched 49.708 Hz, rested at 49.73 Hz for 35 s, and fell to 49.6 Hz. Nine homes in ten had no power, and the pay factor was 1. With no touch it was 0, as it was before B412's fix.
- **Cause.** `Chart.draw` took the least that any sound sensor owes, tick by tick. One that reads 10 mHz low owes only the 30 s from the touch, and the others only the 30 s from the fall. Those times do not meet, so no tick owed anything, though every sound home responds in one of them.
  The same held for `static` after a rest as long as its sustain time, and for a timed response that could have begun at an earlier event's near miss.
- **Fix.** A step owes its share from the sure crossing, less what the series shows to have served a whole endurance already. `Chart.spent` finds the most that can have: it starts as much power as the series allows, as early as frequency allows. Homes that were released are owed again from the next crossing.
- **Not taken.** A blend of the three sensors' bands. In a hover, noise starts homes at any time, and no blend fits that sound fleet.
  Lines are left as they were. A touch asks next to nothing of a line, so a sound home can spend its sustain time and show nothing.
- **Tests.** In `settlement`: `TestEveryHomeOwesOneResponseAfterATouchOfTheTrigger`, `TestAStaticShareIsOwedAfterATouchAndASustainTime`, `TestAnEarlierEventsNearMissExcusesOnlyWhatItBegan` and `TestAFleetIsPaidHoweverAHoverSpreadsItsResponses`. Each has short fleets that were paid in full, and sound ones that still are.
  On real nodes, a fleet that gave 24% of its share had a factor of 1, and now has 0, as it does with no touch. A whole fleet still has 1.
- **Cost.** The band's lower edge now depends on the response, and takes about three times the work for a step.

Attacked: a second reader read the changed checks, and tried nothing more.
