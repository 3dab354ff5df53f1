# K14: a second dip paid nothing

Fixed. It was an unconfirmed lead from an audit, which a tester then showed: under `nordic-fcr-d-up-static`, a dip 20 s after another had a pay factor of 0.

The first dip's load was still coming back when the next activation began, at 49.9 Hz, and from then on it is measured. The score allows 75 s for such a return, but its chart begins 5 s before the event, and knew of no earlier one.
Plain static hid this, since its whole share is owed at the crossing.

`Chart.comingBack` now keeps the band's upper edge at what each earlier event asked, for those 75 s after its end. The fleet was within its product's terms, so the score was what had to change.
We first meant to allow the ways back that homes had reported. A fleet could then have excused its own excess, so it goes by the meter's dips. Where a dip's depth is known only within bounds, as for a timed event, it takes the deepest.

The test is `TestLoadThatIsComingBackFromTheLastEventIsNoError`, in which a fleet that is late, or gives more than either dip asked, still loses its pay. A revision now keeps the dips of the 76 s before it.

Attacked: static and FFR were paid in full for six dips within one event. A third event in a chain still paid nothing ([B585](B585-a-third-dip-pays-nothing.md)).
