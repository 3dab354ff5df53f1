# K13: a train of short dips was settled 3.6% short

Fixed. It was an unconfirmed lead from an audit, which a tester then showed with four dips 9 s apart, and no fault.

A device dates its crossing back by the 0.1 s that its filter takes, but its report's power began only when the filter had shown it. A load that was still off from the last dip delivered in that time, and was not paid for it.
Both checkers, and the simulator's own test, counted from the same late moment, so none could see it.

The report's first point is now at the crossing, and all three count from there. With the old device, `prearm sim check` then broke `energy` in nine recorded schedules of 171.
The test is `TestALoadThatIsStillOffIsCountedFromTheCrossing`. Two tests of the device had demanded the short figure, and now demand the whole.

Agents that are not upgraded go on reporting short, and saved reports do not change. The JavaScript device does not date its crossing back, so it has no such gap.

Attacked: five short dips, 1.2 to 9 s apart, with the leader killed in one, kept every promise on real processes, under `static` and `nordic-fcr-d-up-static`.
