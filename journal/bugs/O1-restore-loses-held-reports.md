# O1: a restore lost reports that the homes still held

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** A restore or an accepted loss lost 200 of 200 saved reports, though each home had its own as a receipt.
- **Cause.** Homes sent receipts again only after a theft.
- **Fix.** A shard draws a mark when an epoch begins, and puts it in every reply. A home that sees another mark sends its receipts again. The epoch's number would not do, since two restores of one backup have the same.
- **Tests.** `virtual.TestReportsThatHomesStillHoldAreSavedAgainAfterADisaster` fails with the fix taken out: for a restore, two restores, and an accepted loss. `device.TestReceiptsAreSentAgainOnceInEachEpoch` holds the home's part.
- **Run again.** The review's test passes.
- **Cost.** A new option in replies, and a new field in the home's state. Each epoch has every home send up to 4 kB, and replies are up to 7 bytes longer from then on.
- **What does not come back.** Reports before a home's last 42, and the shape of a receipt that keeps only its mean power. Nor does the meter's trace since the backup: import a recording of it.
- **Attacked.** On real processes, with 600 homes. Four dips (exported, closed, open, and after the backup) and two restores of one backup: each statement had 600 activations, and there were no strays. Homes that rebooted in and after a dip, in an era that the restore lost, gave the same energy to the millijoule; so did a dip of 130 s.
  A home whose own disk went back too gave only what that disk held. Homes that were enrolled after the backup had their receipts refused: [O30](O30-enrolled-again-and-refused.md). An accepted loss was not tried on real processes.
