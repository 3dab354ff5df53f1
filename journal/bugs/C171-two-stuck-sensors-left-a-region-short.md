# C171: two stuck sensors leave a small region at 76%

- **Status.** Open. No promise's check fails, and the answer is true, but the fault tests' demand for recovery is not met.
- **Found by** forgetful schedule 4100075, under order 1.
- **Symptom.** The north, of 50 kW, ends at 75.6% of its share, where the test demands 97% less one device: 82.3%.
- **Cause.** Two homes with faulty sensors each respond with 7,360 W. The shard takes both claims to be false, and no longer counts them as armed. No message ends their responses, and promise 5 counts them.
  The shard fills all the rest: 52,500 W less 14,720 is the 37,780 that it reports. It does not use the one rating that a region may be over, and it borrows nothing.
- **Test.** `virtual.TestASmallRegionRecoversBesideTwoFalseResponses` is expected to fail, and did in 40 runs of 40. It has that schedule's homes, with no dip and no other fault, and a play of it ended at the same 75.6%. It sells `static`, since droop now [keeps cars off the line](C770-switched-loads-lose-pay-under-droop.md). `TestASmallStaircaseRecoversBesideTwoFalseResponses` failed in the same way under droop, with loads alone, until [droop took no cars](../admission.md). It now sells a line that eases, and passes. The schedule itself is not kept, since a kept one must pass.
- **What failed.** Two changes to the demand, which excused false responses. [Both were refused](checker.md#c171s-demand-for-recovery), since each also passed runs in which the old demand could be met.
- **The attempt at the system.** A shard whose false responses passed both one rating and 8% of its share published the excess. Each other shard cut its plans, lent it up to 4.5% of its own share, and then filled its ceiling.
  It was played in virtual time with the test's homes, for 150 s: twice each under droop, under static, and with homes that drift. Promise 5 held in every play.

  | | the north ends at | the south's least | the south ends at |
  |---|---|---|---|
  | as it is, 6 plays | 75.6% | 99.8% | 102 to 104% |
  | with the loan, 6 plays | 83.7 to 84.1% | **95.0 to 95.1%** | 97.4 to 99.2% |
  | as it is, with the south's share then cut to 50 kW, 2 plays | 75.6% | 96% | 103% |
  | with the loan, and that cut, 2 plays | **80.3%** | **90 to 91%** | 98% |

  So it meets the demand in this one case, with the north still 16% short, by taking a sound region under what it has sold. A lender that has given away its margin cannot refill a gap until the old plan has gone.
  With a smaller neighbour it misses the demand too. By reading, two homes could also hold a loan for a whole sustain time, and a lender cannot cover for a region that is cut off. It was dropped, and not played through the fault schedules.
- **Why no fix covers every case.** The fleet's limit has no allowance, promise 5 counts false responses, and promise 1 has them run on. So at most 105% of the contract, less those responses, can be armed.
  Once they pass 8% of the contract and one rating for each region, some region misses the demand under any system. The test's case is under that bound, so this does not prove it hopeless: there a fix must take its room from a sound region, as the attempt did.

**Another attempt.** [A message that ends a response](../ending-responses.md) makes the region whole in the end, but weakens promise 9. It is kept as the variant `yield`.

**A milder case.** Smaller false responses miss the demand too, while a large load is being replaced: [C340](C340-a-car-left-beside-false-responses.md).
