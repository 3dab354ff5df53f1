# Availability took back droop time for static time that had added nothing

- **Status.** Mended. The fix of [C140](C140-availability-by-the-shards-product.md) caused it.
- **Found by** a tester of the core, at 4de064be, on five real nodes.
- **Symptom.** A region's homes were cut off through a static block. When they were back the half hour fell from 10.6 to 2.8 MW s. And with no fault, the answer ran backwards after the fourth droop block of a half hour.
- **Cause.** Static time inside a droop span is taken off at that span's highest floor. A droop span ran across static time if nothing was armed in it, or if the half hour already had eight spans.
  The books' ninth static time likewise took in the droop time before it.
- **Fix.** Static that a shard has heard of always ends a droop span. Past the bound, now 32 spans, droop adds nothing. The books' sixteenth static time runs to the half hour's end from the moment that it begins.
- **Tests.** `availability.TestAStaticBlockWithNothingArmedTakesNoDroopTimeBack`, `availability.TestAvailabilityNeverFallsHoweverOftenTheProductChanges` and `fleet.TestALaterStaticTimeTakesInNoTimeThatIsPast`. Each fails without the fix.
- **Run again.** The tester's two cases, once each: no answer fell, and they ended at 16.65 of 16.92 and 14.12 of 14.37 MW s.
- **Cost.** After some 30 changes of product in one half hour, its later droop time counts as zero, which is still a lower bound. A product that changed that often without end would leave the record room for 11 months.
- **What failed.** Nothing else was tried.
- **Attacked.** On five real nodes, once each: homes cut off through a static block, five droop blocks, and droop blocks in a static contract of nothing. No answer fell, or ended above the integral of `capacity`.
