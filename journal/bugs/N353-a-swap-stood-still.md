# N353: loads that were off took all the room, and a swap stood still

- **Status.** Fixed. Other [late swaps](../late-swaps.md) can still be short.
- **Symptom.** In the audit at f2164a04, `virtual.TestRegionsKeepTheirReserveThroughASwapAmidCloseDips` left a region at 94.75% of its share. At 9e5abcd4 it failed under 2 of 24 orders, with the south at 93.6% and 90.6%.
- **Cause.** A load that turns while it is off counts in both products until it is back. The two products have about 108 kW to spare here, and such loads were allowed all of it.
  Only a home at rest frees the old product as it turns, and none had room to. In one failing run the east's share stood at 176 kW for 8 s, while its homes at rest came to hold 59 kW of static plans.
  The third dip then caught some of those, whose responses kept the south at 87%.
- **Fix.** A load that is off turns only if those that come back sooner hold what must be kept, *plus* 3% of the target. That had been *less* 3%.

  | margin | orders | fail | the south's least | under 97% |
  |---|---|---|---|---|
  | −3% | 1 to 48 | 1 | 87.3, 95.2, 95.3% | 10 |
  | **+3%** | 1 to 48 | 0 | 96.6, 96.6, 96.8% | 7 |
  | +10% | 1 to 18 | 1 | 94.5, 95.1, 95.4% | 11 |

  All have [N351](N351-a-wasted-fourth-resend.md)'s fix, which gave each order a new course. With too wide a margin, too few loads turn before the next dip.
  We chose the margin on this one scenario, and it then passed 30 orders that we had not seen. The test allows one car's rating under 97%, which is 94.8%.
  Failures were rare before, so the counts alone prove little. We did not play the promise check's `hurried` scenarios again.
- **A wrong guess.** We first thought that homes at rest took the room which the latest loads needed. It was the other way round.
