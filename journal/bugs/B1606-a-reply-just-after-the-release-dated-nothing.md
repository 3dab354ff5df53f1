# B1606: a reply that came just after the release dated nothing

Fixed.

- **Found by** `TestFaultSchedules/1287`, under one order.
- **Symptom.** A home that had booted in a dip was `unplaced` in two events, though it had been told the time.
- **Cause.** Its first reply came 10 ms after the release, which abandons the open request, so it was ignored. The power failed before the next.
- **Fix.** Such a reply still dates the reports that wait for a time. Its plan is not taken, since that would not be fresh.
- **Test.** `device.TestAReplyThatJustMissesTheReleaseStillDatesTheReport`.
