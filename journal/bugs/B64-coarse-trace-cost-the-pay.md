# A steep dip in a trace of one sample a second cost a sound fleet its pay

- **Status.** Mended.
- **Found by** the first run of the fix of [B61](B61-slow-sensor-recorded-nothing.md).
- **Symptom.** On real processes, frequency fell by 0.4 Hz in 0.2 s. With twenty samples a second the pay factor was 1, and with one a second it was 0.
- **Cause.** The band was drawn from a straight line between two samples, which put the crossing up to half a second from the truth.
- **Fix.** Where samples are over 0.5 s apart, and frequency moves between them at over 0.2 Hz a second, the band allows for it to have moved at any moment between the two.
- **Test.** `settlement.TestAFleetIsNotPenalisedForWhatACoarseTraceCannotShow`, which failed before. It also holds that a response which is late for any crossing is not paid.
- **Run again.** With the first form of the fix, which is the same for samples a second apart, two such dips had errors of 1.8% and 1.7%, and were paid in full.
- **Cost.** Against such a trace, a fleet that is up to a second late may be paid. A gentler fall is still taken to be a straight line.
- **What failed.** The first form took any step of over 0.2 Hz for steep, and so excused a late fleet on a gentle slope with samples 2 s apart.
- **Attacked,** by test and on real nodes. That found [B86](B86-steps-that-the-band-missed.md).
