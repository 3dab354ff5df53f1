# A home moves with no share, and its reports stay behind

**Today** a move is three [orders](orders.md). The old shard stands the home down, and releases it once it holds no watts. The new shard then adopts its state. The fleet config lists each moved home as an
exception to routing by id. The code is in `shard/transfer.go`, `fleet/moves.go` and `settlement/movers.go`.

**Problem.** Two Raft groups must never both serve a home, and its versions, quota and memory of saved reports must go on as if there were one. Any node can die at any step.

| option | |
|---|---|
| Enrol it again | A new id and credential, so a visit, and two histories. |
| Leave it in its shard, and count it for another region | Every shard would need a ledger and a budget for each region. A cut of the old region would strike it too. |
| Move its plan, with the budget that covers it | Budget would cross regions outside the contract and the loans, and promise 5 would need a third argument. |
| Let the old shard renew it in transit | Two shards could give out one version, against promise 3. |
| **Stand down, release, adopt** | Chosen. The home keeps a valid plan of no watts, and no budget moves. |

**The state travels in the snapshot's own encoding**, so a field that is added to a home cannot be left behind.

**Each step is worked out from what the shards say**, and not from a record of the last step. So the same code finishes a move after a new leader, and after a backup that copied one shard before the move
and the other after it. A restore has every route checked again.

**Reports stay where they were saved.** Copying them would change cuts that closed statements name. A revision first cuts the logs of all shards that homes have moved between. It then gathers each such home's reports
from all of them into one record, in the shard that had it when the event began. A wrong clock can put that record in the wrong region, but not in two or in none.

**Routes are a list, and not ranges.** Ids are hashes, so a feeder's homes are not adjacent. Forwarding by the first shard would need no list, but the home would depend on that shard for good.

## The price

- The list is bounded, at 20,000 homes, and an entry never leaves it.
- Nobody answers a home between release and adoption. If a majority is lost just then, for most of a lease, the lease lapses.
- Leavers give up their shares before others take them over, so a large move lowers a small region's reserve for a check-in.
- To settle, each shard that has had a move reads the movers of every other such shard. That grows as the square of their number.
- A report that is dated again after its home has moved is not withdrawn from the shard that saved it.
- A retired region keeps its shards, since they hold its history.
