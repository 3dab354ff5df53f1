# The fallback is small and pooled, and comes with each plan

**Today** each plan brings a device's fallback, and by default a region's fallbacks come to 10% of its share. A battery follows the droop line up to its allowance.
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
line up to that. A heater cannot shed 75 W, so allowances gather in a pool, and a load gets
a step on the line when the pool covers its rating. The rest get nothing.

| devices in the shard | fallbacks, of the share | switched loads that have one | furthest from a straight line, of the share |
|---|---|---|---|
| 36,000 | 9.99% | 539 of 21,600 | 0.2% |
| 2,000 | 9.8% | 29 of 1,200 | 1.3% |
| 100 | 8.0% | 1 of 60 | 3.2% |

**Ten per cent, though twenty is allowed.** A home that cannot be reached keeps its last fallback, so at 20% any smaller share would pass the limit.

**Its version is the plan's.** Fallbacks were once fixed at enrolment. That needed a stated size, and no share could go under five times their sum. A message of their own would have needed its own
versions, acknowledgements and resends. With the plan, the acknowledgement that the ledger already reads says which fallback a home holds. The shard counts the larger of the one held and the one sent.

**A smaller share is not refused.** Fallbacks start to come down two leases before a smaller block. If homes that cannot be reached, or that take no later fallback, keep the sum over 20%, a warning says so.
Refusing would let one dead home stop a region from standing down.

**The credential has a limit.** A fallback outlasts every lease, so a stolen node could otherwise arm a fleet for good (promise 9). The limits come to about a tenth of the fleet's ratings. After a theft, a shard
counts each home at its limit until it takes another plan.

**Twenty per cent is not a promise.** Promise 9 holds each device to its credential's limit, and promise 5 counts fallbacks apart. Both hold while a region's sum is over a fifth of a share that has just shrunk.

**It takes no room.** A shard once kept its fallbacks back from its loans. But only half of them were delivered, and they cost the reserve
3% in a cut of the largest region. Promise 5 counts them apart, so now all of the share is lent, and a dip in a cut may get that much more.

**The price.** The same few loads carry it, and they need not be drawing when the dip comes. What a region truly
delivers on its fallbacks is in [the reserve](reserve-runs.md).
