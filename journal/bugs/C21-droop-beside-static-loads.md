# A region that turned to droop was short until its static loads were back

- **Status.** Mended.
- **Found by.** A tester of the core, at fe62ef9 and c116a11, on real processes.
- **Symptom.** Static turned to droop 18 s after a dip, with no fault and a lease of 24 s. Every region was at 82 to 85% of its share for 24 s. In virtual time it is 59 to 77% with a lease of 12 s, and nothing is lost with one of 120 s. It is worst if the dip begins a second or two after the change: about 20% with a lease of 12 s, and 28% on real processes. The default lease is no cure if the dip lasts about a lease: 76% after a dip of two minutes that began 3 s after the change.
- **Cause.** This was the cost of [C3](C3-static-responses-stalled-a-change.md)'s fix. A static load that is still off is over the droop line. A lease after the change, promise 5 holds a region to the greater of its line and the peak of its old responses. So `besideStaticResponses` in `shard/change.go` emptied as large a part of the line as will still be off of that peak. The smaller the peak, the deeper the cut.
  But the limit is tight only at the levels where the line meets the peak, and the planner knew only straight lines.
- **Fix.** The shard keeps its whole budget, and judges each plan level by level (`planner/static.go`). A plan that would pass the limit when the lease is over keeps its watts, and waits at the *foot* of the line: a step at 49.5 Hz, which is nowhere higher than the plan that it replaces.
  It moves back as soon as the loads that have returned leave room. The peak that allows this counts only homes that are being heard, and is forgotten when the loads are back. A borrower's line now fits its smaller budget too, so a loan comes back as fast as under the static product.
- **Tests.** `virtual.TestARegionIsWholeWhileStaticLoadsComeBackUnderDroop` and the droop case of `TestALoanComesBackAsStaticResponsesEnd` failed before, and pass under orders 1 to 15. `TestAShallowDipGetsTheLineBesideStaticLoadsAndAfterThem` shows that the plans leave the foot again.
- **Run again.** In virtual time the scenarios of the promise check's `heal` trial with seeds 93641529 and 73519 keep every promise. With the first, the old code failed `contained`, with the south at 78%. On real processes that trial then held in full, with 93641529, in one run. Forty drawn changes to droop near dips, with cuts, stuck sensors and liars, kept every promise.
- **Cost.** Until C73 was mended for batteries, reported capacity counted every plan at the foot in full, as it does any step, though a shallower dip gets nothing from it. The static loads that are off stand in for it there, but not wholly. In six runs with a second dip to 49.65 Hz, where the line asks for 400 kW, the fleet gave 390 to 593 kW; it had given 389 to 552 kW.
  A plan leaves the foot only at a check-in, so with the default terms up to 25 s late. The shard's snapshot changed.
- **What failed.**
  - With no cut, the regions stay whole, but promise 5 breaks: three of the four cases of `TestTheProductTurnsToDroopWhileLoadsComeBack` fail, by up to 2.6%.
  - Droop responses that begin within the lease count towards the peak too, and the shard ignores them. Adding their peak lifted the worst case from 23% to 97%, but a shallow dip only to 66%, and the first case above not at all. Promise 5 held in 13 directed runs. But the two peaks need not come at one time, so their sum can overstate what is allowed. We did not keep it, and did not play the kept schedules with it.
- **Attacked.** On real processes, with leases of 24 s and 2 min and a second dip, every promise was kept and no region was under 98%. The real agent and the JavaScript device took plans at the foot, gave them in full at 49.45 Hz, and were back on the line a minute later.
  Promise 5 held in over 100 drawn changes in virtual time, with up to three dips and a cut. **Two bugs came of the fix:** the cost above is larger than it says ([C73](C73-plans-at-the-foot-count-in-full.md)), and a loan could come back late ([C71](C71-static-loan-holds-up-a-change.md)).

## The tester's random runs

Of 21 runs that were played, on several commits up to c116a11, 16 had a region under 97% outside dips and cuts. We sorted the shortfalls by their records: what had changed, and when. Each of C21 to C23 was then reproduced in virtual time, but not each run. A run can have several causes.

| what came before | runs | least | |
|---|---|---|---|
| static turned to droop, with static loads off | 12 | 28% | C21. In some a share shrank too, so C22 or C23 may have added to it |
| a share grew while another region's responses were over its new one | 3 | 78% | [C22](C22-growth-waits-for-responses.md) |
| a share shrank under droop, with the last static loads off | 1 | 76% | [C23](C23-shrinking-beside-static-loads.md) |
| a static share shrank while loads came back | 2 | 75% | both runs were before the second fix of [C1](C1-shrinking-in-a-dip-overshot.md) |
| a block ended while three nodes of seven were dead | 1 | 60% | [C2](C2-no-block-without-the-fleet-group.md) |
| three nodes were paused for a lease, and a shard had no majority | 1 | 6% | no bug: its plans ended, as [they should](../reserve-runs.md) |
- **Seen again.** The promise check's `heal` trial, with seed 93641529 at 207bdce, left a region at 80% for this reason, and failed `contained`.
- **Also shown by** the droop case of `virtual.TestALoanComesBackAsStaticResponsesEnd`, which was taken to pass after [C3](C3-static-responses-stalled-a-change.md)'s fix. It failed in 8 orders of 20, with the south at 75 to 90%. It now also looks just after the 30 s of grace. Someone else read that change.
