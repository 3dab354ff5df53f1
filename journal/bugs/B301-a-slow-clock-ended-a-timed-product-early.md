# A slow clock ended a timed product in the past

- **Status.** Fixed, but for an event between two changes that fast clocks dated while the meter was cut off.
- **Found by** `TestProductSchedules/7100012` at 4bc3887d. All five nodes restarted with their clocks three days slow, and a second later a region was turned from `nordic-ffr` to droop.
- **Symptom.** A dip that had just ended was not lengthened by its timed responses. So the next dip became an event of its own, in which five homes that were still responding were `unplaced`.
- **Cause.** The books note from when events are to be found under each contract. That goes by the meter's time, but the nodes had not yet heard the meter, and used their own.
- **Fix.** It is never before the last sample that a live meter has posted. (`fleet.TestASlowClockDoesNotEndATimedProductInWhatTheMeterHasPosted`)
- **Fast clocks.** A timed product that was sold in such a moment was noted from too late: three days, if the clocks were that fast.
  While the last sale is dated after the trace's end, each live post's trips now date it, before that post's samples are taken. So a backlog has its dips on the right side of the sale.
  `fleet.TestAFastClockDoesNotPutOffATimedProduct` failed before, with a new meter, the same one, and one that had restarted. Nothing more is stored.
- **Not chosen.** To move the note back once the nodes hear the meter's time. That takes two posts, so the backlog would already have been cut into events. Nor to watch for the product from the last posted sample, which lengthens dips from before the sale though every clock is right.
- **What is left,** by reading. Only the last schedule is dated again. To do all of them, the watches should be derived from the sales, which lack the band.
