# A region kept none of its earlier product in a swap

- **Status.** Open. It was seen once, and its cause is not known.
- **Found by** the promise check's `hurried`, with seed 9903 at 76f2ee5c. The same seed had kept line 15 at 0e5a9457, as had two others. The homes' host was never over 65 ms behind.
- **Symptom.** The south began to turn from droop to static at 43.8 s, with a lease of 60 s. A dip came at 47 s. In its storm, from 52.1 to 53.2 s, the south's homes lost nearly all of their 690 kW of droop plans.
  It could then deliver 45.9% of its share, and was short for 31 s, until the next dip. The API reported that truly, and no other line was broken.
- **What it is not.** [C22](C22-growth-waits-for-responses.md) begins when the swap's lease ends, and 51 s of that were left. It looks like [C291](C291-a-swap-in-a-dip-loses-the-reserve.md), from before earlier plans were renewed.
- **Our guess.** `Shard.swapTo` decides once, at the turn, and keeps nothing if the leased plans are then a watt over the budget's ceiling. Droop fills that ceiling: the plans that homes held needed 1,045.9 of its 1,050 kW, and the ledger also counts those on their way.
  The south's leader had been cut off from 38.3 to 42.3 s, so the budget may also have been smaller. The history cannot show either.
