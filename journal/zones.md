# Zones: never three seats in one building

**Today** nodes may have zones. No zone holds more than two of a group's five seats if the active nodes allow that, at founding and after every step of a move.
Status says what each zone's loss would stop, and an alarm says beforehand when a restart would have to wait.

**The problem.** "Any two nodes may fail" says nothing of a site. Seats were dealt like cards, in the order of the cluster file, so 15 nodes listed
site by site put all five seats of each of 49 groups in one site. Listing them in turn helped only until the first move, which looked at load alone.

**Options.** We chose by argument, and built only the last.

1. *Tell the operator to list the nodes in turn.* It does not outlast growth or a drain.
2. *Work out the best layout, and move towards it.* The mover would need a plan that outlives its leader, or a solver whose answer does not change
   when one node is slow to answer. And a path between two safe layouts is not always safe.
3. *One rule in the greedy mover:* a node may take a seat only if its zone has room in that group. The room is two seats, or the least with which the active
   nodes can fill five. A holder in a zone with too many ranks just below a draining one in its need to leave. Founding uses the same rule.

The third cannot get stuck. If the active nodes can fill five seats within the limit, then any four holders leave some zone with room and a node to spare.

**Measured,** in `topology/zones_test.go`, with 49 groups and 15 nodes. No group has three seats in a zone, and no two nodes are more than one seat apart.

| | seats moved | the least possible |
|---|---|---|
| founded site by site, or in turn | 0 | 0 |
| grown from 5, a site at a time or in turn | 161 | 160 |
| grown from 5 in a single site | 162 | 160 |
| one node replaced | 17 | 17 |
| one node drained | 22 | 17 |

We guessed that greedy moves would always end within one seat, as they do without zones. Of 500 random orders of growth to three equal zones, 5 ended two apart: the last seat
needs a chain of moves through a third node. We left that. Each node is the first choice to lead 3 or 4 groups when founded, and 2 to 5 after growth (3 or 4 without zones).

In virtual time, 15 nodes listed site by site lose each zone in a storm with no promise broken and no lease lapsed. So does `zone-loss.yaml`, with 1,200 devices. In one run its three
storms had a p99 wait of 2.3 s, 3.1 s (the zone dies) and 3.2 s (it is still dead).

**Gateways had the same fault.** A device's five gateways were five neighbours in the list, and so often one site. They now go by turns too, and never all lie in one zone.

**A restart that must wait.** With a zone gone, a group may have three seats. If one restarts, only two running peers can vouch for it, so its [census](census.md) needs every disk.
The architecture page said that it then waits for one of the two absent nodes. It waits for both, since the first to return faces the same census (`virtual.TestARestartThatWouldWaitIsForetold`).
We kept the wait, which is what makes an old disk harmless, and raise `restart_would_wait` as soon as a group is down to three.

**What it costs.**
- With three zones a group is split 2, 2 and 1. While one of its seats moves, some zone has two of the four that are left, and its loss would stop the group until it returned.
  Only a sixth voter would close that gap, and [seats are fixed](seats.md). At most four groups move at once, and status names the zone.
- A vacant seat stays vacant while the only nodes that may take it are silent. Filling it from a full zone would give five voters sooner, and a majority to one site.
- Zones outrank load. The only node of a third zone holds a seat of every group.
- A zone that returns leads nothing until there are elections. Leaders are spread when they are chosen, and never moved.
