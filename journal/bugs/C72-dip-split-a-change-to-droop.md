# No share grew while a dip held both static and droop responses

Fixed. [Products share only watts](../products-share-watts.md), so static responses hold up no growth. The rest of this page is from before that.

- **Found by.** The author of [C22](C22-growth-waits-for-responses.md)'s fix, in a drawn run. It was traced by a tester of that fix.
- **Symptom.** Static turned to a larger droop contract. A dip began 0.5 or 1.5 s later, and outlasted the lease of 12 s. Both regions kept their old shares, 82% of the new, for about 2.5 s after they were due. It is the same on real processes.
  With the default lease, a dip of two minutes and a share that grew by two fifths, it was 73% for 10 s. In ad17c4c the first case had 60 to 65%, for over 40 s.
- **Cause.** Some homes respond under static plans, and the rest under droop plans. Together they pass both the peak of the static responses and the line, at shallow levels. So `regionNeeds` is far over the budget, `plansFit` is false, and nothing grows.
  A home that is responding does not move to the foot of the line, so that lasts until the release. Only then does growth begin.
- **Test.** `virtual.TestADroopShareGrowsWithinALeaseThoughADipSplitTheChange` was expected to fail.
- **What failed.** We left `regionNeeds` out of `plansFit`, since promise 5 counts the droop responses as old too. In three runs the regions were still at 81 to 84%, for 0.5 to 1.5 s. We did not show that it is safe, and did not keep it.
