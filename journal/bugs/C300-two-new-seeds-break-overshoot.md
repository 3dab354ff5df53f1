# Two of 1,500 new schedules broke `overshoot`

- **Status.** Fixed. There were three causes: two in the product, and one in the checker.
- **Found by** seeds 6300001 to 6300100 of all fifteen families, under order 1 at 2b98474d. The other 1,498 passed.

## A response that a car had outgrown was renewed

In `TestHarshSchedules/6300068` a car shed 2,416 W for a curve of 2,184 W. Its draw had risen between its request and the dip, which nobody can help.
But it then said so, and the shard renewed the curve three times. The second dip found it under one of those plans.

- **Cause.** In a dip a shard renews a response's curve as it is. The ledger could not see that the load had outgrown it, since it cuts a responding home's offer down to its response.
- **Fix.** Such a load's next plan has no share. Its response goes on, and at the release it is planned for its whole draw. (`shard.TestAResponseThatALoadHasOutgrownIsNotRenewed`)
- **In a swap** the earlier product's renewals came before that rule, as a reader saw. They obey it now. (`shard.TestASwapRenewsNoResponseThatALoadHasOutgrown`, which fails without that)
- **Wrong guesses.** We first blamed a meter that lagged, but the device had offered the true 2,416 W. Then we changed the planner, twice, and the history's hash stayed the same.
- **Not chosen.** Granting nothing at all would let a sound home's lease lapse in a long dip.
- **Cost.** Until the release the reported capacity leaves that load out, though it is delivering.

## A stale loan outlived a smaller cover

In `TestSiteSchedules/6300006` the cluster was split in two while the north covered 11,760 W for the west. A block then cut the north's cover to 7,500 W. No plan was too large.

- **The checker's fault.** Nodes that could not hear the north went on publishing its last figure, in answers that said that they were partial. They cannot know better, since a region may keep a loan for old responses.
  The checker now lets a node repeat its figure in a partial answer, but not raise it. The repeated figure excuses plans only up to the new cover, so the limit on plans is as strict. Two doctored histories show both.
- **The product's fault.** As the cut healed, for 0.4 s, nodes that did hear the north published 11,370 W. A lender's stale offer was held to the borrower's cover only while node and shard had the same revision of the config.
  It is now held to the larger of the two revisions' covers.
