# B521: saved reports beyond an allowance are left out of settlement

Open. No time yet.

- **Found by** a tester of homes and their connectors.
- **Symptom.** A home made 519 activations in one FCR-D event of 41 minutes, on a contrived trace that crossed every 4.75 s. Its record had 386 of them, and 26% too little energy, with no caveat. Its record of the next event was `unplaced`, with a pay factor of 0. Nothing was a stray.
- **Cause,** as read. `shard.Pile` keeps only an allowance of each device's reports, which is less than its quota lets it save. Folding turns that into `unplaced` only if it placed none.
- **Test.** `settlement.TestEveryReportOfARestlessEventIsSettled` is expected to fail.
