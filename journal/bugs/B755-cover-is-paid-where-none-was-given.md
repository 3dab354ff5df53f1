# B755: cover is paid where none was given

Fixed where `cover_percent` forbids that cover.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** With every `cover_percent` at 0 and one region stood down, another sold 1,553 Wh in an hour and had 1,579 Wh payable.
- **Cause.** `pay.findPayable` counts any surplus as cover, even the 2% that a region usually holds over its share.
- **Fix.** The books keep each region's `cover_percent` with its sales, and no region is paid for more cover than that allowed. Within it, a surplus of the same product still counts without a loan, as the guide says: it was armed, and it made up a shortfall in what was sold.
- **Test.** `pay.TestNoMoreCoverIsPaidThanARegionMayGive` and `fleet.TestPayGoesByTheCoverThatWasAllowedAtTheTime`.
- **Cost.** Format 3 stores the percentages. Forgotten time has none, and nor has the time before the first change of contract or booking after an upgrade, so no bound applies there.
