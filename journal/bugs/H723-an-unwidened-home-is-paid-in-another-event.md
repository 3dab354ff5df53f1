# H723: a home that missed a widening is paid in another event

Fixed.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** A home was offline when the envelope was widened to FCR-D. It restarted before and after two dips, so its report had no date. It gave 656 J in a dip to 49.7 Hz, and nothing in one to 49.82 Hz. Its records said `missing` and 658 J. With dips to 49.5 and 49.6 Hz, both said `unplaced`. They were right with no widening, or if the home had heard of it.
- **Cause.** A report's depth counts from its home's own band, which it does not name. `settlement.dipsOf` and `Dip.crossingOf` count it from the event's band, 100 mHz higher. The same should hold for devices that take no widenings, which was not tried.
- **Fix.** A dip of a widened band also holds what a home sees of it in each lower band: its crossing, length and depth ([narrower.go](../../internal/core/settlement/narrower.go)).
  Two optional flags in a report say whether its band was widened. A report with neither is tried in every band.
- **Tests.** `settlement.TestAHomeThatMissedAWideningIsPaidInNoOtherEvent` and `TestAReportIsFittedInItsHomesOwnBand` fail without it.
- **Run again.** The home gave 659 J and nothing, and its records say 660 J and `missing`. The control is unchanged.
- **Cost.** A byte in each report of a widened home, and in each poorly dated one. A revision holds up to twice as many dips.
  An earlier agent sets neither flag, so its undated report is `unplaced` if two dips of one length differ in depth by just the distance between the bands. So is one of a home that missed only the second of two widenings.
- **Attacked** by reading, and with widened homes' reports on a cluster of `01cbffce`, which ignores the new flags. Nothing was found.
