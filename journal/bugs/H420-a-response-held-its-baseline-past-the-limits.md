# H420, H421 and H433: a response held its baseline past the limits

Fixed. A tester of homes found all three with real agents, and an inverter that serves its house. Our own emulator idles, so its baseline was always 0 W.

| id | how it showed |
|---|---|
| H420 | A battery fed a load of 4.5 kW, which stopped in a shallow rise. The site exported 4,126 W under a limit of 1,000 W, for as long as the rise lasted |
| H433 | In such a rise the owner raised the reserve above the charge. The agent went on commanding 3.6 kW out of the battery |
| H421 | A battery that fed its house passed its reserve in a rise, and gave 223% of its plan. Half of that was settled |

## The cause

The downward device is the upward one in a mirror, and each knew only the limits in the way that it responds. But a battery is commanded to a *draw*. If a response is smaller than
the baseline, the command holds the rest of that in place, the other way, and nothing bounded it.

The mirror also swapped the reserve for the room at the top. A battery does stop when it is full. It does not stop at `reserve_percent`, which the inverter is never told.

## The fix

`boundHeld` applies the opposite limits to the whole command, on both sides. Every battery has a tap on both of the site's limits, so a battery that is in one fleet is also counted by its neighbours in the other.
The sum of two responses is kept between the two commands. A baseline of discharging now ends only where the inverter would stop.

Two designs lost, on paper. Cutting the command down to the limit gives more than the plan, which is H421 again, so the battery is handed back, and the command is cut only within 2% of the rating.
Counting on no load even with a meter would take every battery that feeds its house out of a fleet whose sites may export little.

The tests are `TestAResponseHoldsNoBaselineOverTheSitesLimit` and `TestARiseNeitherDrainsTheReserveNorGivesMoreForIt`. The case that showed H421 waits for a battery 15 s above its reserve to be armed, which it no longer is.

## The cost

Less is offered. With no meter, a battery offers nothing while it runs the other way by more than the site's limit leaves. It offers nothing downwards while it would reach its reserve within a lease and a response.
With a meter, the site can be over its limit for two readings.

## Attacked

At a site that may export nothing, with 150 W of noise on its meter, the offer was withdrawn for 2% of the time, and a rise was answered in full. [A neighbour in the other fleet](H594-an-idle-battery-halved-its-neighbours-offer.md) lost half of its offer.
