# Shares grew beside old plans that outlived their responses

- **Status.** Mended.
- **Found by** reading the rollout for [C22](C22-growth-waits-for-responses.md). It is in ad17c4c too.
- **Symptom.** With the default lease, a region was cut off in a dip, a second before its share shrank and another's grew. Once its loads were back the fleet had 283 kW in force, where promise 5 allowed 252 kW. It broke under droop too, and from droop to static.
- **Cause.** A shard said that its plans fitted if nothing but responding homes was over its budget. In a dip that is so at once, before any home has taken its cut. The others then grew. But promise 5 allows for responses only while they run, and the old plans lasted a lease.
- **Fix.** The ledger also sums the plans that may be valid, without the responses (`Totals.Leased`). A shard's plans fit only once that sum is within one rating of its limit, at every level.
- **Test.** `virtual.TestNoShareGrowsBesideOldPlansThatOutliveTheirResponses`. Three of its four cases fail without the fix; `to-droop` is a guard.
- **Run again.** The first case is that test's `static`.
- **Cost.** In a dip, growth now waits until the shrinking region's homes have taken their cuts, or their leases have ended, just as it does in calm.
- **Attacked.** The `static` case was played on real processes, with the default lease, and kept every promise. So did the drawn changes under [C21](C21-droop-beside-static-loads.md), in virtual time. Nothing was found.
