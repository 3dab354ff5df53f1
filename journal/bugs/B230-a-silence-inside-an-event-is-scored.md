# A silence of the meter inside an event was scored against a straight line

- **Status.** Fixed by 54ff3fb7, which scores a product over bounds on frequency, and gives no pay factor to an event with a gap. The rest of this page is from before that.
- **Found by** two testers apart, each on five real nodes with the unchanged programs, at 5a52152.
- **Symptom.** The meter was killed and started 8 s later, in mid-dip. The error was 57% under static and 10% under droop, and the factor 0. With the true recording imported it was 2.9% and 1.6%, and the factor 1. A gap of 3 s in an import did the same under droop. The statements closed with no `--accept-gap`.
- **Cause.** `Chart.score` and `Trace.Unmeasured` leave out only the silences across an event's start and end (B2).
- **Test.** `TestASilenceInsideAnEventIsNotScored` was expected to fail.
- **To try.** Leave out every silence and the lag after it, and list each. Under static, owe only from the first low sample after it.
