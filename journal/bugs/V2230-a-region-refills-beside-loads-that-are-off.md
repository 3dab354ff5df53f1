# V2230: a region refilled beside loads that a dip in its cut had kept off

Fixed. It broke promise 5 by up to 7.2 kW in the plays below. The same plays found [V2231](V2231-plans-outlast-the-first-peak-in-a-cut.md) and [V2232](V2232-a-way-back-lacks-energy-after-close-dips.md), which are open.

- **Found by** a second reader, who played [the first peak's room](../tolerance.md#why-a-second-dip-forces-a-gap) against a cut and a short dip.
- **Symptom.** A region turned to a smaller share for batteries alone while its loads came back. It was then cut off for longer than a lease, and a short dip kept the last 15 kW of loads off for 45 s more.
  About 1.5 s after the cut healed, its plans were whole again beside them. Then 218.8 to 222.5 kW were in force, where the limit is 217.4.
- **Cause.** A shard gives a new product room [up to the peak of its responses](../tolerance.md#responses-beside-a-new-product) in the last 4 to 8 s. Every home whose lease ends unheard counts as a response, so in the cut that peak rose from 87 to 241 kW, though nothing had been added.
  The room took off the homes that were silent *now*, which cancelled the error only while the cut lasted. Once they were heard, 31 kW of room stood on responses that had never run.
- **A second cause.** The longer peak of `shard/returning.go` stands until the loads must be back, and it stood through a cut. If the cut healed in its last seconds, rested batteries were planned into it, beside responses that unseen dips had prolonged.
  With a share of 100 kW, 158.8 kW were in force where the limit was 151.6.
- **A third cause** showed under order 2 once the second was mended. In the second of the healing, the homes that had been heard counted for 136 kW, and 40 ms later for 126. Plans took the 136, which the checker's peak did not bear out. We did not find which homes counted for too much.
- **Fix.** Beside an earlier product's curves, the short peak leaves out the silent homes and the false responses as it is noted. A shard that falls silent gives up the longer peak, and notes no short one until 15 s after it is heard again. No format changes.
- **Tests.** `virtual.TestARegionLeavesRoomForLoadsThatADipInItsCutKeptOff` has three cuts. Without the first fix it failed in 8 of 9 plays, under orders 1 to 3. `virtual.TestARegionIsNotRefilledIntoAPeakFromBeforeItsCut` is for the other two. With the first fix alone it failed under orders 1 to 3, with two under order 2, and with all three it passes under orders 1 to 6.
- **What each gains.** Of 16 cuts and dips that we chose by hand, 8 broke the promise before, and none with the first fix alone. Of 80 drawn ones, 2 still broke it then. The other two fixes mend one, and the other is V2231.
- **Cost.** A region that is cut off just after such a turn may come back short by the loads that are still off, which is reported. We did not measure that. The hashes of 49 kept schedules, of eight families and most with a change of product, stayed the same under order 1 with the first two fixes. With the third we compared only eight drawn schedules, whose hashes stayed too.
- **A wrong guess.** We thought that the shard took the silent loads for restored. It counted them all along.
- **Not taken.** Leaving silent homes out of the peak in every shard would change what each cut stores, for no room that we know of.
