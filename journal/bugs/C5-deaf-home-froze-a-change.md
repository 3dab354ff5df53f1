# One home that played deaf froze a change of contract

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** Half an hour after a change to droop, one home still held a static plan. No region could grow, and nobody was a suspect.
- **Cause.** A home that hears no reply is sent its held plan again, for what it says is left of its lease. One that claimed a whole lease was renewed in full, and the planner was never asked again.
- **Fix.** A plan that is sent again to a deaf home never ends after the held one, whatever the request says, and taking it does not count as being planned afresh (`ledger.Account.grantRest`).
- **Tests.** `shard.TestAHomeThatPlaysDeafHoldsUpNoChangeOfContract`, `TestAHomeThatPlaysDeafKeepsNoLiePastTheLearning` and `apiserver.TestOneHomeHoldsUpNoContractForTheWholeFleet` fail on the old code.
- **Run again.** They are the review's three cases, which pass.
- **Cost.** Such a home can still delay a change by one lease, like any home that is cut off.
- **Attacked.** The review's cases were run again at 10da2df, and pass. On real processes, 800 homes turned to droop and back, with shares moved each time: once with 1% that never acknowledge, and once with 2% of mixed liars. Every promise was kept, and no region fell under 97%. By reading, a home that plays deaf only now and then is planned afresh in between.
