# B875: a dip in a recording's gap left the next dip's records unplaced

Fixed.

- **Found by** a tester of [K18](K18-a-clock-is-out-by-the-time-between-like-dips.md)'s fix, on real processes.
- **Symptom.** A true recording had a gap of 20 s, which hid a dip like the one that it showed 35 s later. Every record was `unplaced`, and the pay factor was 0, in two runs of two. It was 1 with no dip in the gap, and before that fix.
- **Cause.** `Comparison.agreement` took a gap of under 30 s for recorded calm. So the hidden dip's reports counted against the recording's clock.
- **Fix.** A report in any silence of the meter counts for neither side.
- **Test.** `settlement.TestADipInASilenceCastsNoDoubtOnARecordingsClock` failed before.
- **Cost.** A revision keeps the silences within its reach.
