# V800: a swap in calm is briefly short

Fixed. A sweep of seeds 1 to 70 found it in `TestProductSchedules/29`. Product/7 and Selling/7 showed it too. All are kept.

- **Symptom.** A region that turned to a product for batteries was short for about a second at a time, by up to 8% of its share more than the promise allows. In a swap it was up to 32%, for 3 s.
- **Cause.** A home that could not serve the new product lost its plan at its next check-in, even while the region had no room in that product. Another home can have its room only once it has acknowledged. So every home that left within half a second was lacking at once.
  That was also so of a battery whose agent cannot follow the new product, and of a load that found no step on a new droop line.
- **Fix.** Such a home still counts for its earlier plan. It gives that up when others have room in the new product, and no other gap is open (`neededUntilReplaced`). Until then it keeps the plan, and asks again within a second. Batteries fill the ceiling meanwhile.
  Every turn now begins a swap in the shard. If the region has no need to wait for others, a kept plan gets only the rest of its own lease, so promise 5 cannot be touched.
- **Tests.** `shard.TestHomesThatCannotServeANewProductLeaveAsOthersTakeOver`, `TestLoadsLeaveAProductForBatteriesAsFastAsThoseTakeOver` and `TestLoadsKeepTheirPlansInASwapUntilBatteriesHaveRoom`.
  We also played 30 turns and swaps in calm, with leases of 12, 20 and 60 s. Before, 22 fell short. Now two do, which are [V1070](V1070-a-swap-under-a-short-lease-is-late.md).
- **Cost.** The new product is whole later: after about 6 s in place of 3, with a lease of 12 s. No plan is kept with under 6 s left, so a lease of 10 s or less gains little.

## What failed

We had a load of over 2% of the share keep its plan, for at most half a lease, until the last gap was filled. The south then held, but the north, which waited for its product, fell short in 2 runs of 11.
To hold each load for only one more check-in left shortfalls in 7 runs of 12.

With the usual recall of a second, the last loads came back together, and only one could go each time. One run of 15 then ran out of lease.

Attacked: a region of heaters turned to `nordic-fcr-d-up` on real processes, with no fault and with three of five nodes paused for 8 s. No heater's listed plan ran past the change's lease. No dip was played.
