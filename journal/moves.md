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
from all of them into one record, in the shard that had it when the event began. The move is dated on the trace, and [one that a restore forgot](bugs/O1041-a-forgotten-move-costs-two-regions-their-pay.md) by the home's report.

**Routes are a list, and not ranges.** Ids are hashes, so a feeder's homes are not adjacent. Forwarding by the first shard would need no list, but the home would depend on that shard for good.

## Leavers are paced

**A wrong turn.** At first every leaver gave up its share at its next check-in. The growth test moved 50 of a region's 180 homes, killed its leader 2 s later, and the region fell to 92.7% of its share.
We cut that move to 6 homes, and wrote the limit in the guide. That was changing a fault test to suit the system. The move is 50 again. The first workload was never committed, so it is rebuilt from its note: 28% of the region.
It failed under one order of seven, at 91.0%, and with pacing passes under nine of nine.

| option | |
|---|---|
| The fleet group sends a few leavers at a time | It hears of a gap late, and not at all while the shard elects a leader. Leavers that were already told then ask together. |
| The planner's rule for homes that withdraw | It holds back only a share of over 2%, and only for one check-in. |
| **A leaver gives up its share only while the shard's floor covers its target** | Chosen: [`leaversOffer`](../internal/core/shard/leavers.go). Until then it is planned as usual, but a battery is not raised. |

Only the last was built. With 112 of 400 homes leaving, and all asking at once:

| | least deliverable | until all hold nothing |
|---|---|---|
| unpaced | 79.5% | 22 s |
| paced | 99.0% | 65 s |

Leavers stop waiting if nobody has power to spare, or if one gap lasts for a lease and 75 s. Otherwise a home that offers power and never takes it could stop a move for good.
While the shard relearns its plans they all wait, unless it can spare them ([C1050](bugs/C1050-a-move-after-a-restore-empties-a-region.md)).
They skip the 75 s if no plan or response is about to change ([C941](bugs/C941-a-leaver-waited-for-loads-that-could-not-fit.md)).

## Reports follow their home's journey

A mover's reports, parts and withdrawals are put in one order, by its count of moves and then by each log's index. They are then read as if one log had saved them.
Before that each shard's were joined alone, and [tests found five wrong answers](bugs/G1-wrong-answers-across-a-move.md).

A shard reads only its *partners*, which are the shards on its homes' routes. Reading every shard that has had a move grew as the square of their number.
A mover is dated by its own shards' timelines alone, so a revision stays the same when its shard gains a partner.

## Emptying a region

The list of routes was bounded at 20,000. We raised that, and moved 100,000 idle devices on five real nodes, which shared three busy cores.

| | took | processor time of a node | the new region split |
|---|---|---|---|
| only the bound raised, in ten lots | 130 s | 71 s | no: refused 38 times, since a change of topology was compared with its routes |
| with the changes below, all at once | 164 s | 93 s | yes |

A change of nodes or shards leaves the routes out. One step asks about 5,000 devices at most, since after a restore every route is checked again, with a parcel for each. Changed routes are merged in, and not sorted with the rest.
They were not timed apart. The second run is slower because all of its steps have the whole list. Then the old region was retired, an event settled in 1 s, and a restored backup was whole.

The fleet config is then 1.9 MB, and each change to it costs a node a few tenths of a second. That is why the bound stays. To give a region's shards to another would need no list, but statements,
availability and the contract all go by a shard's present region. It was not built.

## The price

- The list is bounded, at 100,000 homes, and an entry never leaves it. A larger region cannot be emptied.
- Nobody answers a home between release and adoption. If a majority is lost just then, for most of a lease, the lease lapses.
- To settle, a shard reads all the movers of each shard with which it has exchanged a home.
- A retired region keeps its shards, since they hold its history.

## Lists

A filtered list missed a home in the second when neither shard served it. Waiting for such homes, as a call about one does, could starve a list for the whole of a mass move.
So the routes decide: the API tells each shard which of its moving homes it is to count, and the old one counts a home until its move has ended, even after the release (`TestEveryListHasAMovingHomeOnce`).
A home that arrives between two pages of a filtered list can still be on both, or on neither. The list of all devices has each once.
