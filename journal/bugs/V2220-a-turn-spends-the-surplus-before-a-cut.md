# V2220: a car's turn ended just before a cut, and spent the surplus

Fixed for shards with no batteries. That nothing replaces a load which stops in a cut is a [limit](../../docs/known-issues.md#too-much-power).

- **Found by** `TestCutOffLoadsWhoseDrawHasRisenKeepUnderTheCeiling`, under order 1, at 029163f4.
- **Symptom.** The dip got 92.7% of the contract, where the test asks for 97% less one car, or 93.3%. The checker found no promise broken.
- **Cause.** A region of cars alone had plans for 203.8 kW of its 200. At 4.4 s one car's turn ended, and it gave up 3.7 kW, since the rest still covered 100%. The region was cut off at 5 s, before a spare car had taken its place.
  Two steady cars of 7.4 kW then stopped charging, at 31 and 39 s. That left 185.4 kW. Eight of the 114 cars that drew over 2 kW stop before the dip, and the order decides which of them hold shares. The same three cars were behind every failure.
- **A wrong guess.** We suspected the changes in [choosing homes](../thrift.md), since the test had passed at b1352009. It fails there under as many orders, and order 1 was one of the lucky three. Headroom displaces nothing in this run, and the surge plays no part.
- **Fix.** Where only loads offer power, one does not end its turn if that takes the floor under 101%, unless the plans are over 103% or headroom displaces some.

| build | orders 1 to 10 that fail | the dip got |
|---|---|---|
| b1352009 | 7: all but 1, 6 and 8 | 185 or 193 kW |
| 029163f4 | 7: all but 3, 4 and 8 | 185 or 193 kW |
| the same rule in every shard | 0 | 189 or 196 kW |
| **the rule where no battery offers** | 0 | 189 or 196 kW |

- **Not taken.** The rule in every shard would undo [what lets loads take turns in small ones](../full-pay.md), and was not played on the drawn schedules.
- **Cost.** In a small shard of loads alone, a load of over 2% of the share may keep its duty until it stops or the plans pass 103%. We did not measure how uneven that makes duty or pay.
- **What is left.** The fix keeps two points of surplus, and no more. Had a third large car stopped, the dip would have got 90.9%. The test allows for one car that leaves, so it still depends on which cars its seed draws.
