# H593: a summed current made a car on three phases shed nothing

A current that names no phase, and looks like one, now gives no limit in either unit: the car is paused, as one with no current is (`TestACarWhoseCurrentMayBeASumIsOnlyPaused`).
If it has outgrown its plan it then sheds all that it draws, which is what the ceiling counts for a load. The rest of this page is the first fix.

Fixed. A tester of [the fix to H412](H412-a-limit-in-watts-had-no-phases.md) found it with a mock. No release has it.

The charger took limits only in watts, and gave its current as one overall figure: 48 A for three phases of 16. That is 230 W an ampere, so the profile said one phase.
The charger then allowed 24 A on each. The plan was for 5,520 W, and the car shed 0 W. Under the release it shed 5,520 W.

A current that names no phase, and looks like one, may be a sum. The profile then names no number of phases, so the charger divides the watts among three, which never sheds less than the plan.
The test is `TestACurrentThatMayBeASumNamesNoPhases`.

## The cost

H412 stays as it was released for a charger that takes only watts and gives one figure: a car on one phase may shed more than its plan.
We thought of calling a figure a sum only above 32 A. But three phases of 10 A are ordinary, and would have shed nothing.

By reading, a charger that sums its currents and takes limits in amperes gets too high a limit, as it did in the release. The manual now asks for the current by phase.
