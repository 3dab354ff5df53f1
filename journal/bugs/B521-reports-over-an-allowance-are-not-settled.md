# B521: saved reports beyond an allowance are left out of settlement

Fixed.

- **Found by** a tester of homes and their connectors.
- **Symptom.** A home made 519 activations in one FCR-D event of 41 minutes, on a contrived trace that crossed every 4.75 s. Its record had 386 of them, and 26% too little energy, with no caveat. Its record of the next event was `unplaced`, with a pay factor of 0. Nothing was a stray.
- **Cause.** `shard.Pile` kept an allowance of each device's reports, counted in points, that was less than its quota let it save. Nothing said that it had dropped any, unless no report was placed.
- **Fix.** The allowance is counted as the quota is, and follows from it: all that a home can save in a week, and the fullest backlog besides. The record of a device that is over it says `too_many_reports`. A bundle has fewer homes, so that a bundle of liars takes no more memory than before.
- **Not chosen.** With no allowance, a liar could date a year's quota in one event, and placing takes memory for each report times each dip.
- **Test.** `settlement.TestEveryReportOfARestlessEventIsSettled`. Two tests had the old allowance written into them. One demanded that at most 300 reports be kept, of a size of which an honest home can save 470 at once.
- **Cost.** One liar can make a reader keep 312 KiB of reports, where it could about 85 KiB. A bundle has 52 homes, and had 384. `BenchmarkABusyShard` took 3 to 15% longer, in three pairs of runs on a busy machine.
- **Attacked.** By reading only, which found nothing.
