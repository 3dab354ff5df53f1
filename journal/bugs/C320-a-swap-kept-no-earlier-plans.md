# A region kept none of its earlier product in a swap

- **Status.** Fixed. We reproduced its cause in virtual time, but not the swap itself.
- **Found by** the promise check's `hurried`, with seed 9903 at 76f2ee5c. The same seed had kept line 15 at 0e5a9457, as had two others. The homes' host was never over 65 ms behind.
- **Symptom.** The south began to turn from droop to static at 43.8 s, with a lease of 60 s. A dip came at 47 s. In its storm, from 52.1 to 53.2 s, the south's homes lost nearly all of their 690 kW of droop plans.
  It could then deliver 45.9% of its share, and was short for 31 s, until the next dip. The API reported that truly, and no other line was broken.
- **What it is not.** [C22](C22-growth-waits-for-responses.md) begins when the swap's lease ends, and 51 s of that were left. It looks like [C291](C291-a-swap-in-a-dip-loses-the-reserve.md), from before earlier plans were renewed.
- **Cause.** The south's leader was being drained, and its heir won the election at 51.6 s. Entries named only the clocks of the seats' holders, so nothing bounded the time since the last one.
  The ledger's fast clock leapt by a lease, which ended the swap. Without a swap, the same leap made the region's reported capacity 0 until its homes had checked in.
- **Fix.** An entry names the clock of a move's heir too. `TestReportedCapacityHoldsWhileLeadersAreDrained` failed under 3 of 6 orders, and passes under 18 of 18.
- **Wrong guess.** `Shard.swapTo` keeps nothing if the plans are a watt over the ceiling, and they were within 0.4% of it. We had written a fix for that, but could not make its test fail.
  In 13 runs the plans reached the ceiling and never passed it. The homes' history then showed that droop had been renewed until 51.5 s.
