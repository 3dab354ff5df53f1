# S3951, O3204, S3957: a token's allowance of removals is both too large and too small

- **Status.** Open
- **Found by** testers of the API and of the operator's tools, on real nodes of 0.3.0. Each showed twice.
- **Symptom.**
  - S3951: with a `customers` token, enrol 49,000 false devices beside 1,000 true ones. It may then remove all the true ones, and the reserve is gone in 4 to 7 s. The stated bound is 2% of the homes a day.
  - O3204: with 50,000 devices, remove 1,000. Another removal passes 90 s later, so 24 hours allow twice the 2%. Moves use the same code.
  - S3957: remove one customer 50 times, and the allowance is spent. Nor does `customer undo` give back what a thief spent, so the true back office then gets 403.
- **Cause.** `fleet.removalsPerDay` counts every name claimed so far. The bucket starts full, and also refills all day. `remove` charges for each device named, and only `resetTokens` refills it.
- **Proposed fix.** Count the homes of a day ago, over a sliding day. Charge only for changes, and refill in an undo.
- **Test.** Marked as expected to fail: `fleet.TestATokenCannotRaiseItsOwnAllowance` (S3951), `fleet.TestTokensRemoveNoMoreThanTheirAllowanceInAnyDay` (O3204), `fleet.TestRemovingOneDeviceAgainCostsNoAllowance` (S3957).
