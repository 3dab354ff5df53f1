# Letting a server end a response

**The problem.** Three open bugs have one cause: a running response holds room under promise 5, and no message ends it.
A region waits for the responses of those who covered for it ([C7](bugs/C7-loan-grew-as-a-cut-healed.md)), of a region that shrank ([C22](bugs/C22-growth-waits-for-responses.md)), or of its own faulty homes ([C171](bugs/C171-two-stuck-sensors-left-a-region-short.md)).
Their pages show that no planner can mend them. So we built the message, to see what it would buy.

**The variant `yield`.** A plan of no watts may tell its home to stop at its next own moment, of which it has one in every 45 s. So no server can make the fleet let go at once.
A shard that owes room asks each responding home in 1.2 s before that moment, and tells it to stop if the room is still wanted. The lender's homes take the share in mid-dip, as they do from any home that stops.

All figures are in virtual time. The first two rows have four seeds, and the others one.

| the least deliverable power of the region that waits | the product | `yield` |
|---|---|---|
| C7's first test | 29 to 42% | 98.9 to 101% |
| the second cut of the promise check's `heal` trial, at half its size | 57 to 62% | 99 to 101% |
| C7's test with two dips | 57% | 100.6% |
| C22's test | 81% | 100% |
| C171's homes, for 150 s | 73.5%, to the end | 86%, and 102% at the end |

In the first two rows the dip got at least 100.7% of the contract throughout, and the region was whole 13 to 28 s sooner.
C171's own test still ends at 73.5% after its 90 s. We did not trace that. A response is known to be false only after a long calm, and the home's moment may be 45 s later.

Our first version gained almost nothing. It dated each home's crossing by that home's first request in the dip, which may come seconds later, so most homes were told just after their moments.
The second dates the dip by when 1% of the shard's homes have told of it.

**Why it is not in the product.**

- A credential has a least sustain time, so that no server can cut a response short (promise 9). With `yield` a stolen node could empty the whole fleet over 45 s, in the middle of a dip.
- Every run above but C171's own test breaks the checker's `act`, which demands that a response goes on.
- What it buys is where the reserve is, for some 20 s after a rare coincidence. The dip itself got the whole contract either way.

It would be the design to take for a buyer who pays by region. The authority would have to allow it in the envelope, and the shard would need a date for the dip that liars cannot move, and that is in its snapshot.
