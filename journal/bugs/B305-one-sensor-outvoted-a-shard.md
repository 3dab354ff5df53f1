# One faulty sensor was taken to show that a recording's clock was wrong

Said, since it cannot be known: [the poll is gone](../placing-index.md#depth-and-polls), so the record says `unplaced`, both among liars and in the first case below.
`settlement.TestFiveLiarsDoNotMakeASavedReportMissing` passes. The rest of this page is from before that.

- **The first case.** Fixed.
- **Found by** `TestHarshSchedules/2493584`, one of [C304](C304-five-new-schedules-fail.md)'s five.
- **Symptom.** Every home was without power in a second, shallower dip. One was `unplaced` in it, though its only report was well dated, and was in the first dip's record.
- **Cause.** Both dips were imported. If such an event has few reports, settling [searches](../placement.md#what-it-cannot-know) for reports of its shape at other times, and believes them if they outnumber those that fit.
  That home's sensor read 0.15 Hz high, so its report of the first dip had the shape of the second. One outnumbered none. The shard's other reports from that moment had the first dip's shape, and were not counted.
- **Fix.** Reports that are dated in another event are a poll, with one vote for each device. Those with this event's shape count only if those with the other's do not outnumber them by over four to one. A report that fits both has no vote.
- **Tests.** `settlement.TestReportsAreSoughtInAnotherEventOnlyIfTheOthersThereAllowIt` and the schedule, which is kept, failed before. The test's other four cases guard a recording that truly is wrong.
- **Cost.** A search holds a byte for each missing device in each neighbouring event: at most 6.5 MB for 50,000 homes.
- **A second reader** showed that with a bare majority, two liars could make the only honest reporter `missing`. Hence the margin. Liars who outnumber a shard's honest reporters by more still could, if the recording's clock is also out by just the time between two dips.
- **Not chosen.** To ignore the depth of a report that is already placed. A clock that is out by the time between two dips of one length would then leave every record `missing`.
  Nor to ask for a majority of the missing homes, which fails when most were off.
- **Wrong guesses.** We suspected the meter's error of 25 hours, which only caused the import. We also suspected what is left of [B271](B271-scored-outside-its-own-date.md), but there the dates are loose.
- **What is left.** Nine liars and one honest home under a wrong recording save the same bytes as nine honest homes and one faulty sensor under a right one. The first asks for `unplaced`, and the second for `missing`.
  We tried ignoring the poll. The marked test then passes, and the first case of `TestReportsAreSoughtInAnotherEventOnlyIfTheOthersThereAllowIt`, which is this page's first bug, fails. Any other margin only moves the number of liars.
  Solving for the recording's offset does not help, since the liars choose that too. The home is unpaid in that event under either word, and is paid once the recording is replaced.
