# B1701: an excluded record names a doubtful region as sure

Fixed. A revision from before the upgrade keeps its bytes.

- **Found by** [the plain sum](../plain-sum.md).
- **Symptom.** A home's forgotten move was repeated with no date, so its record had the region that it had left, and the caveat `region_unknown`. Once it was excluded, it had that region and no caveat. No energy was wrong, but the regions' counts of records were.
- **Cause.** `Revision.Limit` made a new, empty record, which lacked the doubt.
- **Test.** `settlement.TestAnExcludedRecordStillSaysThatItsRegionIsNotKnown`.
