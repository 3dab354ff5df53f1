# A false trip with a loose date was settled in an event

- **Status.** Fixed: a report that saw neither end of a dip is [placed by a clue, or not at all](../shapeless-reports.md). The rest of this page is from before that.
- **Found by** the review of 4872d94.
- **Symptom.** A home with a stuck sensor was paid for a dip that came ten seconds later.
- **Cause.** A report that saw neither end of a dip fits anywhere in one, so it was placed as soon as its date touched the event.
- **Fix.** A part of a dip gets no margin for its date, and any era that two of a home's reports share gives their distance. A report with no shape at all also needs the best guess at its date to lie in an event, or it is `unplaced`. With these came a rule that a steep dip dates a report better than a clock that nobody read.
- **Tests.** `virtual.TestAFalseTripWithALooseDateIsInNoRecord`, which failed before; `settlement.TestALooselyDatedFalseTripStaysOutOfTheNextEvent` and `TestASteepDipDatesAReportBetterThanAClockThatNobodyRead`; reboot 9601914, and 4100081 as a guard.
- **Run again.** Reboot 9601914 passes in orders 1 to 3 and 66. The `meter` trial with seed 41004 was not played again.
- **Cost.** A few more such reports are `unplaced`.
- **What failed.** The first two rules alone mended 9601914, but not the review's case. Asking for the whole date to lie in the event unplaced sound reports (4100081).
- **Attacked.** In virtual time. False trips of homes that never learnt the time were settled, which needed the second fix. Both schedules pass in orders 1 and 2, and are now kept.
- **Second fix.** Most such reports were not what a sound home would send. A part of a dip was allowed to be as shallow as it liked, but three seconds of a dip with steep sides must reach its bottom. Each dip now says for how long a sound sensor can stay above each quarter of its depth.
  A report that stayed there for longer, and whose date allows a time outside the event, is `unplaced`. The rule can never place a report.
  - *Tests.* `virtual.TestAFalseTripWithNoDateIsInNoRecord`, the case that was open, and `settlement.TestAnUndatedPartOfADipIsAsDeepAsAnyPartOfItsLength` failed before.
  - *Cost.* A home with a faulty sensor that truly gave a part of a dip, with no good date, may be `unplaced`. A revision stores five more numbers for each dip, which changes its format.
- **Left at the time, with proof.** Take a home that has power for 3 s, between two times heard, with a sensor that reads 0.3 Hz low. Take a sound one that has power for 3 s of a dip to 49.7 Hz, between the same times. Both see the same readings and the same replies, so they send the same bytes.
  Promise 10 wants the second paid, since only one event fits it, and so the first is paid too. The same holds for any depth and length that some part of the dip has, to within 40 mHz or a quarter of its depth, and for a dip in which the meter was silent.
  The third fix, below, narrows this. `settlement.TestAnUndatedFalseTripThatIsItsSensorsFirstIsInNoEvent` was expected to fail.
- **Attacked again,** by test. About 63,000 undated parts of a steep dip, a double one and one with a long tail, from sensors up to 10 mHz out, against traces of 1 and 20 samples a second, were all placed.
  The proof holds for the same depth. The quarter of a depth is the rule's own grain, which finer steps would narrow.
- **The first case was not wholly mended.** With a dip to 49.6 Hz, one false trip was still paid in 9 plays of 128, which failed a run of CI. When it was traced, it was so in 5 plays of 48, and always the same home's.
  Its sensor reads 0.2 Hz low, which is just at the trigger, so noise decides when it trips. Where that was late, the trip lasted 1.8 s and not 2.8 s, at a depth of 6 mHz. The second fix allows 1.9 s for so shallow a part: the dip's last moment, the wait for a release, and its margins.
- **Third fix.** Narrower margins would only make that rarer, since such a trip can have any length. But the proof overlooked the home's other reports: it had lost power in a false trip that was well dated.
  A loosely dated report that saw neither end of a dip is now `unplaced` if it follows such a trip, with no calm reading between, and is no more than 40 mHz deeper. A trip is known to be false if neither an event nor a hole in the trace meets its date.
  - *Tests.* `virtual.TestAFalseTripWithNoDateIsInNoRecord` has its first form again, with no mark. `TestAFalseTripWithNoDateAndTheDipsOwnDepthIsInNoRecord`, which always failed, has lost its mark too. Each passed 128 plays of 128.
    `settlement.TestAnUndatedPartOfADipIsUnplacedIfItRepeatsAFalseTrip` fails without the fix, and holds the reports that must still be placed.
  - *Cost.* A home whose sensor has stuck, and that did have power for a part of the dip, with no good date, is `unplaced`.
  - *Still open.* The sensor may fail while its home has no power. Nor does a false trip count that began over 40 s before the event, since a statement reads no older report.
- **Attacked a third time,** by test and by reading. Under a recording that is 3 s late, a sound home that lost power at the dip's start, and again with no good date, now has both reports `unplaced`, where the second was placed.
  That is what the guide says of such a recording. By reading, a true dip that the meter missed in a silence of under 30 s counts as a false trip too, until that is filled. Neither pays anybody wrongly.
