# C1461: a relearning shard renewed responders' plans over a smaller share

Fixed.

- **Found by** the tester of [V1195](V1195-a-loss-cuts-shares-for-stale-plans.md)'s fix, on real processes. It is older than that fix.
- **Symptom.** A backup was restored in a dip, and the share was then halved. After the change's one lease of 12 s the valid plans were still 204% of the share, and they were over 105% for all of the next 63 s. That breaks promise 5.
  A restore to a backup with a smaller contract did the same. With a restart in place of the restore they were at 102%, and with no dip they fitted too.
- **Cause.** A responder's plan is cut only by a shard that is over its budget, and one that is relearning never calls itself so. It renewed each plan in full until that home's load was back.
- **Fix.** While a shard relearns, a responder's plan must fit under 105% beside the other plans (`planner.BesidePlans`). Its response runs on. This relies on V1195's fix, since plans that are out of date would cause cuts.
- **Test.** `shard.TestARelearningShardFitsRespondersPlansToASmallerShare` gave 202 to 204% without the fix.
- **Run again.** The real processes give 104%, and then 101%.
- **Cost.** A plan that is cut cannot rise again until the shard has relearnt. That was already so for homes at rest.
- **What is left.** Only watts are judged. Under droop, a responder's step is not moved to fit the smaller line.
- **Attacked.** On real processes the plans fell to 103% of the halved share, and to 102% with batteries alone. With the share unchanged, a restore in a dip cut nothing. Droop and loans were not played.
