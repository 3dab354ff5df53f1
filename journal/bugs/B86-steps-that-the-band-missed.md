# A step between two samples still cost a sound fleet its pay

- **Status.** Mended.
- **Found by** a tester of the fix of [B64](B64-coarse-trace-cost-the-pay.md).
- **Symptom.** On five real nodes, 200 homes answered a steep dip. Against twenty samples a second the pay factor was 1, and against samples 0.4 or 0.5 s apart it was 0. By test, so it was for a step of under 0.2 Hz between samples a second apart.
- **Cause.** The band was widened only for samples over 0.5 s apart, and only for a fall of over 0.2 Hz a second.
- **Fix.** It is widened from 0.3 s. So it is for a step of over 0.05 Hz in under 2 s, which is over three times as fast as the trace on both sides.
- **Test.** `settlement.TestAFleetIsNotPenalisedForAShallowStepOrTwoSamplesASecond`, which failed before. It also holds that a late response is not paid.
- **Run again.** On real nodes the pay factor is 1 against each of those traces.
- **Cost.** Against such a trace, a fleet that is late by up to one sample may be paid. A gentle fall that takes 2 s, or spans several samples, is still taken to be a straight line.
- **What failed.** With no limit of 2 s, `TestScore` paid a late fleet.
- **Attacked,** only by reading and by its tests. Nothing was found.
