# C1303: a split region that turns to a product for batteries loses half of its plans

Fixed, by a second attempt.

- **Found by** a tester of the core, on five real nodes with 780 simulated homes and the default lease, in three runs of three.
- **Symptom.** A region's first shard had heaters and chargers, and its second batteries. A block turned it from `static` to `nordic-fcr-d-up`, at a share of 60% of the batteries' offer. The valid plans of both products fell to 51% of the share, and were under 97% for 10 s.
  With 2% of the loads off line, they were under 97% for 95 s, and at 64% for most of that. With the same mix in both shards there was no gap. The [guide](../../docs/guides/sell.md#products) says that such homes keep the old product until others can take their share.
- **Cause.** `decision.neededUntilReplaced` looks only at its own shard. Once no home there has power to spare for the new product, every load gives up at once. The other shard can borrow only its cover. `Config.NextDivision` moves the rest only when the first shard has no leftovers, and so waits for the last silent home's lease.
- **Tried.** Two changes together pass the marked test: the region stays over 93%, and has turned in about 36 s. `neededUntilReplaced` no longer lets a load go because its own shard has nothing to spare. And `NextDivision` goes on while a shard has leftovers, if it has no `Excess`, `Leeway` or `Kept`.
- **Why that was left out.** These objections are by reading. No drawn schedule was played with it.
  - `Excess` counts an earlier product only by its watts. A steep staircase can need more than the shard's smaller part, so if droop came back the region could pass 105% of the line (promise 5).
  - A block that also shrinks the share has `Leeway`, under which an excess may rise again. No part could move, so the loads would keep the old product for the whole lease, and the gap would only come later.
  - A shard does not know whether its region has others. A lone one would also keep its loads for the whole lease, and lend their share that much later.
- **Fix.** Parts now move while a shard has leftovers, and each objection has an answer.
  - The leftovers, by their slope, must fit the shard's part of the *earlier* share, and the shard lets loads go until they do. So that product can come back.
  - An excess within `Leeway` may stand, since that moves with the part.
  - `Assignment.Split` tells a shard that it has siblings. A lone one behaves as before.
- **What else it took.** The least that the region had, of the lesser share, in the shard's own test:

| | the same share | 70% of it | 120% of it |
|---|---|---|---|
| before | 47% | | |
| the three answers, and a step waits until the last is filled | 94.1% | 93.2% | 72.0% |
| and loads that have yet to hear of the turn count as no spare power, even in a turn by depth | 96.3% | 96.5% | 96.3% |
| and the shard lends nothing meanwhile, since a loan counts as a leftover and drove its loads out | 96.3% | 96.5% | 100.9% |

  One car is 1.8% of that share, and a region may lack one. With 2% of the loads off line it had 96.8%, and with a lease of 30 s, 97.0%.
- **Not covered.** While the region also waits for its new product in a swap, no part moves. No whole cluster was played with such shards, since a scenario has one mix for all.
- **Test.** `shard.TestASplitRegionTurnsToAProductForBatteriesWithNoGap`.
