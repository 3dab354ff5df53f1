# A slow clock ended a timed product in the past

Fixed.

- **Found by** `TestProductSchedules/7100012` at 4bc3887d. All five nodes restarted with their clocks three days slow, and a second later a region was turned from `nordic-ffr` to droop.
- **Symptom.** A dip that had just ended was not lengthened by its timed responses. So the next dip became an event of its own, in which five homes that were still responding were `unplaced`.
- **Cause.** The books note from when events are to be found under each contract. That goes by the meter's time, but the nodes had not yet heard the meter, and used their own.
- **Fix.** It is never before the last sample that a live meter has posted. (`fleet.TestASlowClockDoesNotEndATimedProductInWhatTheMeterHasPosted`)
- **What that left.** With fast clocks, a timed product was noted from too late: three days, if they were that fast. With slow ones, dips in the meter's backlog fell under the wrong contract.
  And if the meter's own clock was fast, importing the true recording moved the dips back, but not the sale.
- **Second fix.** The books already date each sale by the meter's readings of the leader's clock. The watches are now worked out again from those dates at two moments: before the first live post that has read that clock since a change, and after a recording replaces a part of the trace.
  Every case of `fleet.TestAWrongClockDoesNotMoveATimedProductInABacklog` failed before, and so did `TestATrueRecordingMovesATimedProductWithTheDips`.
- **Tried first.** Dating only the last schedule again, while it lay after the trace's end. That stored nothing more, but mended only one change, and only under fast clocks.
- **Not chosen.** To move the note back once the nodes hear the meter's time. That takes two posts, so the backlog would already have been cut into events. Nor to watch for the product from the last posted sample, which lengthens dips from before the sale though every clock is right.
- **What that left.** While any of a wrong meter's run stands, its clock dates the sale. The command that takes out the last of it found events again only in its own period, since the calm elsewhere had been thinned away. The parts of one long recording are allowed for.
- **Third fix.** A replacement works the watches out again from the first sale that it moves, and finds again every event in which they differ, wherever that is ([rewatch.go](../../internal/core/settlement/rewatch.go)).
  A replaced event that is deep enough for a timed product keeps the trace for that product's length after it. A closed event changes once it is reopened.
  `fleet.TestSeveralTrueRecordingsMoveATimedProductWithTheDips` and `TestSeveralTrueRecordingsMoveALongTimedProductInAnyOrder` failed before.
- **Cost.** Up to 9,000 more samples for each such event, in a fleet that has sold a product of half an hour.
- **Attacked** after the last fix, by another, by reading only. Nothing was found.
