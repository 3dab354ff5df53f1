# V1510: old responses stand beside a whole new share for too long

Fixed: responses now give room only up to their peak of the last few seconds. Released loads that can take no plan give room for as long as they have to come back. A region that turns to batteries alone can still be short, and reports it. See [the tolerance](../tolerance.md#loads-that-are-coming-back).

- **Found by** `TestProductSchedules/2874766`, in an audit at 1a9a2174. It needs no fault, and shows under most orders. It was not played on real processes.
- **Symptom.** A region turned to 63 kW of `nordic-ffr` as a dip began, and back to 35 kW of FCR-D half a minute later. Its batteries took the whole new share, while loads with about 15 kW were still off.
  From 19 s after the change it had up to 56 kW in force. Promise 5 allows the greater of the new limit and the old responses, which was 44 to 53 kW. It stayed within the larger contract, and the change was shown as unfinished.
- **Cause.** [C260](C260-short-while-turning-to-a-longer-product.md)'s fix, `Shard.beside`, gives an earlier product's responses room beside the ceiling, up to the larger contract. It was written when the checker [added the two](V8-a-regions-limit-was-a-sum.md).
  The checker now counts the responses at their peak of the last 50 s, and loads that return slowly outlast that.
- **What failed.** Giving that room only to plans, and none to responses. The schedule then passes under 16 orders of 16. But `TestARegionIsWholeAsItTurnsToBatteriesAloneWhileItsLoadsAreOff` falls to 76%, since no battery may have a share until the loads are back.
  Both promises could hold for 50 s if the shard kept that peak. After that, one of them must give way. We did not build it.
- **Test.** `virtual.TestOldResponsesLeaveNoMoreInForceThanTheirPeakAfterATurn`.
