# B1233: a blank card's report is unplaced

Fixed, by [the index](../placing-index.md): a report with a wide date is looked up in its home's whole history. `settler.TestABlankCardsReportIsPaidLongAfterALikeDip` passes, with up to 150 events between.
A like dip that the home missed, or whose reports retention has deleted, still leaves it `unplaced`, which is the true answer. The rest of this page is from before that.

- **Found by** a tester of promises, once, in [the trial `rescue`](../promise-check/README.md#the-run-at-03685603) with seed 211319565. It broke line 23.
- **Symptom.** A home lost its state, answered a dip while cut off, and restarted before it reported. Its record said `unplaced`, with no energy.
- **Cause.** The report had no date, and its only lower bound was the enrolment. It lasted 6.2 s, and fitted the dip before too, of which the home had a dated report of 7.2 s.
  Only their order had kept it out of that dip. Since [H721](H721-a-card-put-back-is-paid-in-another-event.md)'s fix, 42d48bbd, reports of two cards have no order, and so said nothing of each other.
- **Fix.** A device has one activation at a time, whichever card came first. So a report that fits several events loses each option in which it must overlap one that is placed (`Placer.keepApart`).
  A report that may be a false trip rules out nothing, and one that would lose every option keeps them all.
- **Tests.** `settlement.TestABlankCardsReportIsNotOfADipThatTheHomeHasReported` and `settler.TestABlankCardsReportIsPaidSoonAfterALikeDip` fail without it. `settlement.TestAReportRulesOutOnlyTheTimeThatItSurelyTook` is a guard.
- **Run again.** With that seed the trial broke line 23 again on the commit before the fix, and held with the fix. It also held on a draft of the fix.
- **Cost.** One more pass over the reports of a device whose boots have no known order. It was not timed.
- **Not chosen.** To take a blank card's report for the later one. A home's first card is blank too: it can answer a dip before it ever hears the time, be changed for a spare, and be put back. That is H721 again.
- **What is left.** A statement reads dated reports only as far as the events next to it, within about 80 s. It cannot see that the home answered a like dip an hour before, so the record says `unplaced`.
  By reading, that was so before 42d48bbd too, unless some dated report of the home was that near. It is also [H724](H724-an-old-cards-report-is-paid-again.md)'s rest, and no fix was built.
  One would read such a home's reports over the whole of the report's span. Retention may delete those first, so the revision would have to store what it found (line 27).
- **Attacked.** Its latest fix was only read, by a tester. That found nothing.
