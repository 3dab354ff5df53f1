# Only a running response is frozen

**Today** a home that has not answered a dip may take a share in the middle of it, and a home that has stopped gives its share up. A response that is
running is renewed as it is, unless [the contract has shrunk](contract-changes.md#a-change-in-a-long-dip).

**Problem.** Terms were frozen for everyone from the crossing to the release. Households go on living: cars leave, tanks run cold, owners opt out.
A dip of 14 minutes ended at 96.9%, and in a measured one of six minutes the reported power fell to 91%.

There were two faults. Nobody took the place of a home that stopped. And an offer meant "for a whole new response", so a battery that was doing just
what it had promised offered less every second, and the floor fell with it.

| the home | says | is granted |
|---|---|---|
| has not answered | `unanswered`, and its usual offer | a share if there is a gap; otherwise what it has |
| is responding | its share, until its limits will not allow 15 s more | the same curve |
| is running out | less | the same curve. Others make up the difference, as far as the ceiling has room |
| has stopped | nothing | no watts, which frees its room |
| is silent | | Its room stays taken until the release. Once its lease ends, others fill what the ceiling has to spare |

| option | |
|---|---|
| Raise running responses | A fleet of batteries alone has nobody else with power to spare. But a report then has several curves, and those batteries were chosen to last. Not built. |
| Offer for the rest of the response, by changing the times given to the driver | At the release that offer is too high until the next reading, so the storm would have a second wave. Not built. |
| **The driver says "running out"** | Chosen. |

With 4,800 devices the dip of 14 minutes now gets 101.3% throughout, delivered and reported. The recording of August 2019 gets 101.4%.

**A stuck sensor** is always in mid-event, so it may be given a share and respond at once. That is real power within the ceiling, and it is
[found to be false](belief.md#a-stuck-sensor) at its next check-in. **A fallback** that has not begun gives way to a share, but not to a plan of no watts.

**The checker** had to learn that a response can end for good, or no replacement would fit under 105%. We first let a plan of no watts mean that. A test showed
that it would excuse a step which only rests, so the history now has a `stops` record, after which any power is a breach.
