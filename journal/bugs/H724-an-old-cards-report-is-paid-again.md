# H724: an old card's report is paid in two closed statements

Fixed, by [the index](../placing-index.md): the home's history has the first copy, so the second is in no event. `settler.TestAnOldCardsCopyLeavesAMissedEventMissing` passes.
The rest of this page is from before that. Closing no longer has a rule for such copies.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** A home's card was copied while it held an undated report. That report was then saved, and its statement closed. After a restart and 52 more activations, the home missed a like dip, and the copy was put in. The missed event's record had the same report, of 2,018 J, and closing it was not refused, in two runs of two. With the home's own card it said `missing`.
- **Cause.** A shard remembers 50 of a home's reports, so it stores the copy. Settlement skips a copy only if it reads the first too, and it reads under 11 minutes round the event. The copy has no date, and is ordered after the later reports as in [H721](H721-a-card-put-back-is-paid-in-another-event.md). `Settler.firstSaved` finds only the later entry, so `CheckPaidOnce` passes over the closed statement.
- **Fix.** With H721 fixed, the copy fits its true event too, and is paid in no other. But a faulty sensor's copy can fit only the wrong one.
  So if a vague report may be older than what was read, closing checks every closed statement that its date allows, whenever that was cut (`Extract.AsSavedBefore`). It is refused if one holds the report.
- **Tests.** `settler.TestAnOldCardsReportIsNotPaidAgain` and `TestAnOldCardsCopyThatFitsOnlyAnotherEventCannotBeClosed` fail without it.
- **Run again.** The missed event's record says `unplaced`, and has no energy. The tester's script wants `missing`, and so still fails. The control says `missing`.
- **Cost.** Closing an event that may hold such a report lists all closed statements, and replays those within the report's dates. That was not timed.
- **Not chosen.** To seek the first copy whenever an event is settled. One home with a very old lower bound would then make every draft read the whole archive, and keep retention from deleting it (promise 8).
- **Tried.** [B1233](B1233-a-blank-cards-report-is-unplaced.md)'s fix does not end it, since it too goes by the reports that were read.
- **Attacked** on real processes, with a read-only card that held an undated report through three starts. It was paid once, and a like dip that the home missed says `missing`.
