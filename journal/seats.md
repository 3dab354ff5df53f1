# Moving seats, not changing membership

**Today** every group has five fixed seats, and Raft's membership never changes. A seat that leaves a running node is [inherited](#inheriting), so the group can lose any two nodes throughout.
A dead node's seat is first vacated, and then filled with a node that starts as if its disk were wiped. At most four groups move at once.

**The problem.** A cluster must grow from 5 nodes to 15, give a machine back, and replace one that has died, while devices
check in. Each means that some group's five voters live on other nodes than before.

**Options.** We chose by argument, and built only the last.

1. *Raft's own membership changes:* add a non-voter, promote it, remove the old one. A group never has fewer than five
   voters. But the census that guards against old disks (promise 6) counts on one fixed set of five. With changes, an old disk
   brings back an old membership and asks the wrong peers, and six voters make a majority of four, so "committed" stops meaning
   "three nodes". Jepsen lost NATS data through just such changes. It would be a second recovery path, and the rarely used one.
2. *Splitting and merging shards.* It moves load, but a device's id names its shard, and it does nothing for a dead machine.
3. *Fixed seats.* Every group has the Raft ids 0 to 4 for ever, and the fleet config says which node sits in each. A node that takes
   a seat is, to the group, that seat with its disk wiped: a case that must work anyway, and that every fault test exercises.

**The catch, and our wrong first plan.** A wiped node's old self is certainly gone. A seat's old holder may not be. The first plan
was one fleet config change, "seat 2 goes from O to N", with every node refusing a seat's messages from any but its holder. We
found the hole on paper. N's census needs three peers, so a fourth, X, may still have the old fleet config and heed O. Then in one
term O votes for X and N for Y; with one more vote each, both lead.

So a move is two changes (`Topology.Steps`):

1. **Vacate** the seat, only while the other four have caught up.
2. **Fill** it, only when *every* other holder has said that a fleet config with the vacancy is synced on its disk.

After the first, O has nobody to talk to, whether it stopped, is paused, or was wrongly thought dead. Nothing is asked of O,
so the same two steps serve for growth, draining and replacement. The fleet group's leader works them out twice a second from the
fleet config and a survey of the nodes, and keeps no state, so its own death needs no handling. A step is a compare-and-swap on the
topology, which counts its steps so that it never repeats.

**Placement** is greedy: a seat goes from a group's most loaded holder to the least loaded outsider while they differ by two
or more, as far as the [zones](zones.md) allow. Growing 54 groups from 5 nodes to 15 moves 180 seats, the least possible (`TestGrowthMovesNoSeatTwice`). At most four groups move at once.

**Measured,** with real processes on one busy machine: 60,000 devices, 10 groups, 24 s leases, two events of history, one run each.

| change | seats moved | took | the checker |
|---|---|---|---|
| 5 nodes to 7, through a dip | 14 | 8 s | no promise broken, no lease lapsed, 100.8% or more reported throughout |
| one of 6 drained, just after a storm | 8 | 5.2 s | no promise broken, no lease lapsed |

A round of four moves takes about 2 s, most of it the census's quiet start and the mover's half-second tick. We have not timed a
move with years of history. In virtual time (`internal/sim/virtual/upkeep_test.go`), 100 schedules of growth and 100 of shrinking
under drawn kills, pauses and partitions broke no promise.

**What it costs.**
- While a seat is vacant its group has four voters, and can lose one more, not two. With years of history that lasts as long as the copy.
- If the leaver leads, the group has an election. The library's leadership transfer has an open bug, so we do not use it.
- A fill waits for all four other holders. If one of them is dead too, replace it as well, and both go ahead.
- Load is counted in seats. Shards differ in size, and nothing weighs that.
- Gateways follow later than seats: a device asks for them once in 16 renewals, about five minutes.

## Inheriting

**The problem** was the first of those costs ([N14](bugs/N14-two-failures-while-a-seat-moves.md)). The newcomer's census needs three peers. So if two nodes died during a move, the group stopped, though the leaver was running and had everything.

| option | verdict |
|---|---|
| Copy the history first, and then vacate and fill as before | The gap shrinks to 2 s, but stays |
| Joint consensus, which etcd's library has | Not built. Six replicas would touch the census, pledges, holds, hashes and losses, which all count to five |
| The leaver hands over its term and last index | Built once and withdrawn, for two ways of losing entries |
| **The leaver hands over everything, after a fence** | Chosen |

A move is three changes to the topology (`api/topology/moves.go`; `heir.go` and `leaver.go` in `multiraft`).

1. **Begin** names an heir, which copies the leaver's history. The leaver serves on. A peer that knows of the move says so in its answers, and a leaver that hears that in its census [needs its heir's consent](bugs/N420-a-restarted-leaver-stops-its-group.md).
   When all four peers know, no later run of the leaver can therefore serve beside the heir. It then promises its *estate* to the first run of the heir that asks.
2. **Pass** gives the heir the seat, only after that promise. The leaver stops for good, and sends its term, barrier, snapshot and log. The heir votes as soon as they are synced.
3. **End** lets the leaver delete its files. It waits until the other four know of the pass, and the heir has caught up. Before a pass, it calls the move off.

**Why it holds.** The withdrawn design failed if the leaver was rolled back and passed a census among peers that had not heard. Here they have all heard *before* the seat passes, while the group is whole, so the fence costs no gap.
It also failed if a stale hand-over reached an heir that had already served and been rolled back. Here the estate goes to one run, chosen before any heir could serve.
If either process restarts, the heir takes an ordinary census, once the leaver says that it has stopped, the operator says so, or the other four have shut it out. It first [copies the leaver's disk](bugs/N302-a-broken-move-and-two-wiped-disks.md). If it cannot, that counts as one of the two failures.

**What it costs.** A third commit for each move, so about half a second more for each round. The seat is silent while the snapshot and the log are copied, but needs no third node to come back.

**What it broke.** A smaller contract is first proposed, and recorded a second later if the fleet config has not changed. A step every half second kept it from ever finishing while seats moved, and `TestSeatsMoveThroughFaults` saw it taken 12 s late.
Seats now stand still while a proposal does.
That stopped them for good after a restore, which holds a proposal until the contract is set again: no node could be drained or replaced. A second reader found it, and they stand still only for a proposal's first 30 s (`node.TestAProposalThatARestoreHoldsStopsNoSeat`).

**Attacked,** by reading, with no other find. We tried: an append or a vote that is in flight as the estate is taken (the fence is checked again after the sync); a leaver that restarts twice, with an old disk, beside a peer with another;
an heir that restarts half way through adopting; a leaver that is pledged, or is a witness; and an heir that takes the leaver's pledge for its census.
