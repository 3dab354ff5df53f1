# The fallback is small, fixed, and pooled

**Today** a device's fallback is fixed at enrolment, and by default a region's fallbacks come to 10% of its share. A battery follows the droop line up to its allowance.
Switched loads pool theirs, so that a few have a step and the rest nothing. Fallbacks take no room under the ceiling.

**Problem.** A device with no valid plan must still do something in a dip, and nothing coordinates it. Whatever it does
adds to what other regions have taken on for it.

| option | |
|---|---|
| Nothing | Safe, and a region that is cut off gives the grid nothing at all. |
| Keep the last plan | The lease would mean nothing, and the share could never be lent. |
| Every switched load sheds at a deep step | Their ratings come to 3.5 times the share. |
| Batteries only | A fleet of heaters and chargers would have no fallback. |
| **An equal allowance each, which switched loads pool** | Chosen. |

Only the last was built. Each device is allowed an equal part of 10% of the share, 75 W in the usual fleet. A battery follows the droop
line up to that. A heater cannot shed 75 W, so allowances gather in a pool, and the load that enrols when the pool covers its rating gets
a step on the line. The rest get nothing.

| devices in the shard | fallbacks, of the share | switched loads that have one | furthest from a straight line, of the share |
|---|---|---|---|
| 36,000 | 9.99% | 539 of 21,600 | 0.2% |
| 2,000 | 9.8% | 29 of 1,200 | 1.3% |
| 100 | 8.0% | 1 of 60 | 3.2% |

**Ten per cent, though twenty is allowed.** A fallback cannot be changed after enrolment, so at 20% no share could ever shrink.

**It takes no room.** A shard once kept its fallbacks back from its loans. But only half of them were delivered, and they cost the reserve
3% in a cut of the largest region. Promise 5 counts them apart, so now all of the share is lent, and a dip in a cut may get that much more.

**The price.** The same few loads carry it for ever, and they need not be drawing when the dip comes. What a region truly
delivers on its fallbacks is in [the reserve](../docs/reserve.md).
