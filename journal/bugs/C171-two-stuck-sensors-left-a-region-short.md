# C171: two stuck sensors leave a small region at 76%

- **Status.** Open. No promise's check fails, and the answer is true, but the fault tests' demand for recovery is not met.
- **Found by** forgetful schedule 4100075, under order 1.
- **Symptom.** The north, of 50 kW, ends at 75.6% of its share, where the test demands 97% less one device: 82.3%.
- **Cause.** Two homes with faulty sensors each respond with 7,360 W. The shard takes both claims to be false, and no longer counts them as armed. No message ends their responses, and promise 5 counts them.
  The shard fills all the rest: 52,500 W less 14,720 is the 37,780 that it reports. It does not use the one rating that a region may be over, and it borrows nothing.
- **Test.** `virtual.TestASmallRegionRecoversBesideTwoFalseResponses` is expected to fail, and did in 40 runs of 40. It has that schedule's homes, with no dip and no other fault, and a play of it ended at the same 75.6%. The schedule itself is not kept, since a kept one must pass.
- **What failed.** Two changes to the demand, which excused false responses. [Both were refused](checker.md#c171s-demand-for-recovery), since each also passed runs in which the old demand could be met. No change to the system was tried.
- **What is left to try.** Take room from a region that is above its share: 3.4 kW would do here. With enough false responses the fleet's limit leaves no system a way to meet the demand, so it needs an exception for that too.
