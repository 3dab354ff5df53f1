# A slow clock ended a timed product in the past

- **Status.** Fixed for slow clocks. A fast clock is open, by reading.
- **Found by** `TestProductSchedules/7100012` at 4bc3887d. All five nodes restarted with their clocks three days slow, and a second later a region was turned from `nordic-ffr` to droop.
- **Symptom.** A dip that had just ended was not lengthened by its timed responses. So the next dip became an event of its own, in which five homes that were still responding were `unplaced`.
- **Cause.** The books note from when events are to be found under each contract. That goes by the meter's time, but the nodes had not yet heard the meter, and used their own.
- **Fix.** It is never before the last sample that a live meter has posted. (`fleet.TestASlowClockDoesNotEndATimedProductInWhatTheMeterHasPosted`)
- **What is left.** If the clocks are fast in such a moment, a timed product that is sold then is noted from too late, until the contract is next set.
