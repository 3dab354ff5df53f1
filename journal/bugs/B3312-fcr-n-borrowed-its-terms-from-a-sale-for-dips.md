# B3312, B3313, B3302, B3309: FCR-N was paid with the wrong cut, cover or group

- **Status.** Mended
- **Found by** a tester of the books.
- **Symptoms.** The cut was 0% in a region that had been added (B3312), in one that had been retired before a restore (B3313), and under a declaration of the total for dips (B3309). A new cut did not count until the next quarter-hour (B3302).
- **Cause.** FCR-N took its terms from the region's row for dips, at the start of each quarter-hour. Adding or retiring a region wrote no row, and a declared total hid them all.
- **Fix.** `History.Sharing` gives each region's group, cover and cut at all times, whatever was sold or declared for dips. Pay is cut wherever those change, and the scores take their groups from it too. Adding or retiring a region is recorded in the ledger. A region that an earlier release added without a row has the fleet's cut, and the default cover.
- **What we turned down.** To move FCR-N's sales into the ledger's rows, each with a copy of the terms. That ledger is in every snapshot, and every score for dips reads all of its rows. The almanac keeps quarter-hourly sales out of both.
- **Tests.** `fleet.TestARegionHasItsTermsForAsLongAsItExists`, `TestADeclarationForDipsChangesOnlyTheTermsThatItGives` and `pay.TestACutCountsForAContinuousProductFromWhenItIsSet`.
- **Cost.** Past amounts of FCR-N change where they had one of these faults.
