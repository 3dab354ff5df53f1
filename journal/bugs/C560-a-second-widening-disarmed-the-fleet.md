# C560: a second widening took every home's share away

Fixed.

- **Found by** a tester of the fix of [H426](H426-old-agents-refused-every-plan-under-ffr.md). It is older than that fix.
- **Symptom.** A fleet sells `nordic-ffr` under a widening, and the operator widens again for another product. With no fault, the plans fell to 9% of the share, and were short for 16 s, where homes checked in every 10 s.
- **Cause.** A shard knew only the latest widening, and took any home without it to be unfit. A home gets it in the reply to the very request by which it is judged.
- **Fix.** The fleet config keeps the last eight earlier widenings. An assignment names the first that allows its terms (`Widening.Enough`), and a home with that one may serve.
- **Tests.** `fleet.TestTermsNeedOnlyTheFirstWideningThatAllowedThem`, `shard.TestAHomeKeepsItsShareIfAnEarlierWideningAllowsIt`. On real processes the plans stay over 101%.
- **Cost.** A few bytes in the config and in each assignment.
