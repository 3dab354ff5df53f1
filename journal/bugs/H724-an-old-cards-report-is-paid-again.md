# H724: an old card's report is paid in two closed statements

Open.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** A home's card was copied while it held an undated report. That report was then saved, and its statement closed. After a restart and 52 more activations, the home missed a like dip, and the copy was put in. The missed event's record had the same report, of 2,018 J, and closing it was not refused, in two runs of two. With the home's own card it said `missing`.
- **Cause.** A shard remembers 50 of a home's reports, so it stores the copy. Settlement skips a copy only if it reads the first too, and it reads under 11 minutes round the event. The copy has no date, and is ordered after the later reports as in [H721](H721-a-card-put-back-is-paid-in-another-event.md). `Settler.firstSaved` finds only the later entry, so `CheckPaidOnce` passes over the closed statement.
- **Marked test.** `settler.TestAnOldCardsReportIsNotPaidAgain` shows it, with a made-up shard that has stored the copy.
