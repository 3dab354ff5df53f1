# A false trip with a loose date was settled in an event

- **Status.** Mended, unless nothing dates the trip outside the event.
- **Found by** the review of 4872d94.
- **Symptom.** A home with a stuck sensor was paid for a dip that came ten seconds later.
- **Cause.** A report that saw neither end of a dip fits anywhere in one, so it was placed as soon as its date touched the event.
- **Fix.** A part of a dip gets no margin for its date, and any era that two of a home's reports share gives their distance. A report with no shape at all also needs the best guess at its date to lie in an event, or it is `unplaced`. With these came a rule that a steep dip dates a report better than a clock that nobody read.
- **Tests.** `virtual.TestAFalseTripWithALooseDateIsInNoRecord`, which failed before; `settlement.TestALooselyDatedFalseTripStaysOutOfTheNextEvent` and `TestASteepDipDatesAReportBetterThanAClockThatNobodyRead`; reboot 9601914, and 4100081 as a guard.
- **Run again.** Reboot 9601914 passes in orders 1 to 3 and 66. The `meter` trial with seed 41004 was not played again.
- **Cost.** A few more such reports are `unplaced`.
- **What failed.** The first two rules alone mended 9601914, but not the review's case. Asking for the whole date to lie in the event unplaced sound reports (4100081). A false trip whose only date is a guess inside an event, or which has no date, is just what a sound home would send, and is still settled. `virtual.TestAFalseTripWithNoDateIsInNoRecord` is expected to fail.
- **Attacked.** In virtual time. False trips of homes that never learnt the time were settled, which is the case that stays open. Both schedules pass in orders 1 and 2, and are now kept.
