# B1348: time that was armed for a short sustain time is paid as the declared one

Fixed, by the change that had been taken back: an armed span keeps its sustain time, and shards are told the one that was sold. The test of slow links fails without it too, so it was never the cause.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, in two runs of two.
- **Symptom.** The sustain time was set to one minute, as by a slip or a stolen token, and 15 minutes were then declared. All 451 Wh that had been held stayed payable.
  Declared as a product with the same curve and an endurance of 15 minutes, none did. The envelope must allow the shorter time.
- **Cause.** `armedProduct.meets` compares the products' own endurances, and `static` and `droop` have none. An armed span does not keep the contract's sustain time, and `FloorsQuery.add` does not send the declared one.
- **What failed.** In 7a438614 an armed span kept its sustain time, and shards were told the one that was sold or declared. The first case then paid 1 Wh, and a tester found only [B1530](B1530-availability-from-before-the-upgrade-keeps-a-short-sustain.md).
  But with it `virtual.TestANodeWhoseLinkHasSlowedIsNotShownAsUnreachable` failed in two cases under order 1: a node was taken for dead for up to 1.5 s. The fix makes some messages between nodes longer, which probably only moved that test's timing. We did not trace it.
- **Tests.** `fleet.TestShardsAreAskedAboutADeclaredSustainTime` and `availability.TestArmedTimeCountsOnlyForASustainTimeThatItLasts`. A span from before format 4 is taken to have had the sustain time that the fleet group's log has for it.
