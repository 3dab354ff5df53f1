# B843: after a touch of a timed trigger, a fleet that gives nothing can be paid in full

Open. No fix was tried.

- **Found by** a tester of [B412](B412-a-slow-fall-pays-nothing.md)'s fix, on five real nodes, in two runs of two.
- **Symptom.** Under `nordic-ffr`, frequency touched 49.708 Hz, rested at 49.73 Hz for 35 s, and fell to 49.6 Hz. Nine homes in ten had no power, and the pay factor was 1. With no touch it was 0, as it was before B412's fix.
- **Cause.** `Chart.draw` takes the least that any sound sensor owes, tick by tick. One that reads 10 mHz low owes only the 30 s from the touch, and the others only the 30 s from the fall. Those times do not meet, so no tick owes anything, though every sound home responds in one of them.
- **What it takes.** Frequency must stay under the product's release from the touch to the fall. A shorter rest excuses only the end of the response.
- **Direction.** No band at each tick can tell this fleet from a sound one whose homes are divided between the two times. The score must ask that the two parts add up to the share.
- **Test.** `settlement.TestAFleetThatNeverRespondsLosesItsPayAfterATouchOfTheTrigger` is expected to fail.
