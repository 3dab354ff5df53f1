# O1152: a test is filed though its region covered for another

Fixed.

- **Found by** a tester of [O910](O910-a-stood-down-test-is-filed.md)'s fix, on five real nodes with 80 simulated homes, in two runs of two.
- **Symptom.** The coast's homes were suspended just after a sine was ordered for the north, which then borrowed 5 kW beside its 20. The test was filed for 20 kW, with a peak of 18.6 and 18.9 kW. Undisturbed, it had 15.1 kW. So the rules judged a response a quarter larger than the share's.
- **Cause.** The command waited for the region to have no loan before a test, but did not look during it.
- **Fix.** `checkSameSale` also stops the test if the region covers over 2% of its share for others. On real nodes it is now stopped, and an undisturbed one is still filed.
- **Test.** `virtual.TestATestDoesNotCountIfItsRegionCoversForAnother` fails without it.
- **Cost.** Another region's outage means that the test is played again. A loan that comes and goes between two looks is missed.
