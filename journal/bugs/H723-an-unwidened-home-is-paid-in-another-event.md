# H723: a home that missed a widening is paid in another event

Open.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** A home was offline when the envelope was widened to FCR-D. It restarted before and after two dips, so its report had no date. It gave 656 J in a dip to 49.7 Hz, and nothing in one to 49.82 Hz. Its records said `missing` and 658 J. With dips to 49.5 and 49.6 Hz, both said `unplaced`. They were right with no widening, or if the home had heard of it.
- **Cause.** A report's depth counts from its home's own band, which it does not name. `settlement.dipsOf` and `Dip.crossingOf` count it from the event's band, 100 mHz higher. The same should hold for devices that take no widenings, which was not tried.
- **Marked test.** `settlement.TestAHomeThatMissedAWideningIsPaidInNoOtherEvent` shows it.
