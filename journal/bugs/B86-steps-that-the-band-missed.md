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
- **Attacked.** On real nodes, 600 homes answered a sheer dip, whose trace was then thinned out. Against samples 0.15 to 0.3 s apart, the pay factor that penalises being early was 0 in 6 of 18 phases. It was 1 at 0.1 s, and in the phases tried from 0.35 to 1.5 s.
- **Second fix.** The band is widened for samples over 0.1 s apart. `settlement.TestAFleetIsNotPenalisedAsEarlyAgainstAFewSamplesASecond` fails without it, and on real nodes the factor is 1 in all 18. The cost above now holds for such traces too.
- **Attacked,** by another, by reading only. The second fix only widens the band, so it takes no pay away. But the books keep about one sample in 0.2 s, so its cost reaches a meter of twenty samples a second too:
  under droop, in a fall of over 0.2 Hz a second, a fleet that is up to 0.2 s late may be paid.
- **Tried, and not shown.** Falls of 0.3 and 0.12 Hz between samples 2.5 s apart cost a sound fleet no pay.
