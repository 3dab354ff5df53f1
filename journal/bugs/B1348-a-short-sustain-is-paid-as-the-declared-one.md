# B1348: time that was armed for a short sustain time is paid as the declared one

Fixed.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, in two runs of two.
- **Symptom.** The sustain time was set to one minute, as by a slip or a stolen token, and 15 minutes were then declared. All 451 Wh that had been held stayed payable.
  Declared as a product with the same curve and an endurance of 15 minutes, none did. The envelope must allow the shorter time.
- **Cause.** `armedProduct.meets` compares the products' own endurances, and `static` and `droop` have none. An armed span does not keep the contract's sustain time, and `FloorsQuery.add` does not send the declared one.
- **Fix.** An armed span keeps the sustain time for which it was counted, and shards are told the one that was sold or declared. A span from before the upgrade goes by the fleet group's log.
- **Tests.** `shard.TestArmedTimeCountsOnlyForASustainTimeThatItLasts` and `fleet.TestShardsAreAskedAboutADeclaredSustainTime`. In the first case 1 Wh is payable, from after the declaration.
- **Cost.** A few bytes in each span. After 32 changes in a half hour, the rest of it counts as zero.
- **Attacked** on five real nodes. The first case and its control pass. Changes of sustain time and of product held about as much as before the fix, and a block was paid. An upgrade from 01cbffce kept a closed statement and the availability. Held time from before it falls in `pay` only under a longer declared sustain time, which leaves [B1530](B1530-availability-from-before-the-upgrade-keeps-a-short-sustain.md). The tests fail without the fix.
