# V1605: a region that is armed again after a dip stays short while its loads are off

Fixed. The schedule is kept, and has no mark.

- **Found by** `TestSellingSchedules/2874759`, under three orders of four.
- **Symptom.** The north sold `nordic-fcr-d-up-static`, and was stood down from mid-dip until 7 s after the release. It then stayed at 49.5 kW of 63 for 18 s, with 235 kW on offer, and 15 kW free in its ceiling.
- **Cause,** traced. Loads that had shed 11 kW were still off, at levels 3 to 8. New steps were placed by the *planned* staircase, which leaves those out. The first went to level 9, and the line then had room for only 5 kW of batteries, with a third of the ceiling free.
  Loads could have filled that at the deep end. But they were called wasteful, since the batteries had enough on offer. So each kind waited for the other.
- **Fix.** While loads are off, no new step may make the staircase in force steeper. And offers that have no room on the line no longer make a load wasteful. We did not try either alone.
- **Test.** The schedule failed under order 1 just before, and passed under orders 1 to 3 after.

**Another of its kind,** in `TestProductSchedules/14`, is also fixed. Two loads that were off had shallow steps, but plans for deep ones, so no response was without a plan. A large car was then let go as not needed, though batteries had no room for its share, and the south stayed at 76% for over 40 s.
Such a car now stays, or is taken again, while the steps in force are steeper than the planned ones.
