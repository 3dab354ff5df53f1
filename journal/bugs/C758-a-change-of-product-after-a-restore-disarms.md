# C758: a change of product after a restore disarms the region

Open.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A booked row turned a region from `static` to `nordic-ffr` 30 s after a restore. Its armed power fell from 40.4 kW to nothing, which was reported. A dip a minute later got nothing, since all 60 homes held plans of no watts. Setting another product with `prearm contract set` did the same, until the fleet had relearned its plans: over two minutes, with an envelope's lease of 24 s.
- **Cause.** By reading: while a shard is learning, `Shard.kept` renews no plan of the earlier product, and no share of the new one may rise.
- **Why it is open.** Two fixes were worked through on paper, and neither was built. Each trades a shortfall that is reported for a breach of the ceiling that is not.
  - Renewing the earlier product until the fleet has relearned leaves its plans valid for more than one lease after the change.
  - Turning each home that is heard, at no more watts than it holds, adds to plans that no ledger has seen. Say that the forgotten time sold 200 kW of the old product, and was half way through a change to 100 kW of the new. Homes that are now silent hold 50 kW of the new product, and those that are heard 100 kW of the old. Turning those puts 150% in force. The shard hears just the same if nothing was forgotten.
- **Why no fix exists.** Counting silent homes at their ratings does not bound those plans, since the forgotten time may have enrolled homes of which no roster knows.
  Say that it sold the share twice over, once in each product, and that such homes hold the new one. They are turned away, or are off line, so every shard hears just what it would if nothing had been forgotten.
  Any plan of the new product then adds to a full curve, until the envelope's lease has passed. Only the authority can know that this is not so.
- **Meanwhile,** `prearm cluster plans-end` shortens the wait.
- **Test.** `shard.TestAChangeOfProductAfterARestoreKeepsTheReserve`, marked as a known bug.
