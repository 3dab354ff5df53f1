# B1301: a cut-off region's fallbacks, beside the cover for it, cost a sound fleet pay

Open. No fix has been tried.

- **Found by** a tester of the core, on five real nodes with 1,000 simulated batteries, in two runs of two.
- **Symptom.** A region with a third of the contract was cut off for over a lease. The other covered it, under a `cover_percent` of 50. A dip to 49.5 Hz got 103.8% of the contract, and both regions had a pay factor of 0.81. With `fallback_percent: 0` it got 101.2%, and full pay.
  It did not show with a fifth of 500 kW cut off, where the lender's margin was nearly as large as its fallbacks.
- **Cause.** `Shard.lendUnfillable` lends the whole gap, and the borrower plans up to 103% of it. Nothing takes off the fallbacks of the homes whose leases have ended. `Series.Add` scores their power, and `Chart.upper` allows nothing for it. [K59](K59-a-dip-in-a-hand-over-lost-pay.md)'s fix counts only plans.
- **Test.** None.
