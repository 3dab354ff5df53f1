# Who leads, and who is watched

**Today** a node probes six peers a tick, however many there are. In calm, leaders move one at a time to the nodes that lead fewest. A node that is starved of processor time gives up leading.

## Probes

**The problem.** Each node [probed every other](failover.md) ten times a second: 40 calls a second among 5 nodes, and 590 among 60.

| option | verdict |
|---|---|
| Probe only those that share a group | Not flat. With 200 groups on 60 nodes, a node has 17 seats, and so up to 59 such peers. Every gateway also needs to know every leader |
| Probe all, less often | A leader that is cut off would be replaced after 7 s, not 0.5 |
| SWIM, which spreads verdicts by gossip | A node here must know whether *it* reaches a peer, since links fail one by one |
| **Watch four, take the rest in turn, and pass on doubts** | Chosen (`watch.go`). A doubt only makes others look for themselves, so a false one costs two probes a node |

In virtual time a node makes 41 calls a second among 5 nodes, and 60 among 15 or more. All of 12 nodes know the next leader 0.61 s after the last is cut off, against 0.5 s among five.
A leader's choice to make way compares what the nodes reach, and figures that are 3 s old would mislead it. So at first a node probed everyone for 3 s after any peer came or went.
That was a mistake: 60 processes on eight busy cores kept each other late, and so on alert, at 1,500 packets a second each. A node now compares itself only with peers that have just answered.

As processes on eight cores, with 200 idle shards and the mesh's own pings made sparse too, a node sends 219 packets a second among 5 nodes and 315 among 60. The sixty were whole after 5.3 s, and then used 1.9 cores in all. Each is one run.

**What it costs.** One broken link between nodes that do not watch each other is noticed when its turn comes: within 3.3 s among 60.

## Evening out the leading

**The problem.** Elections came only when a leader was lost. After growing from five nodes to nine, the old ones led 15 to 20 groups each, and the new ones 2 to 6. After a rolling upgrade the last node led none.

We could have moved each group to its `FirstChoice`. But that is worked out greedily over all groups, so one moved seat changes many, and it would undo harmless differences. Instead a node that leads two more than a peer
transfers one group, about once a second (`transfer.go`). The probes already carry the counts. It waits for calm, for the peer to have been up for 10 s, and for every link to be whole.
The fleet group is counted but not moved: we first gave it to a new node that was not yet entitled to the secrets, which then made another.

**A transfer** holds new proposals until the log is applied and the other seat has it all, and then asks that seat to campaign. The library's own transfer drops proposals meanwhile, and needs its ticks to give up.
Voters are told that the election was invited, or they would start a rival one as soon as the old leader stopped claiming the group. With syncs of 10 ms, no entry waits over 0.2 s and none is applied twice (`TestANodeThatReturnsIsGivenItsShareOfTheLeading`).

## A starved node

A node's *strain* is how late its 100 ms ticker runs, on average. It sheds its groups once that has been over 20 ms, and four times the median node's, for 5 s. In a storm all nodes are late together, and a pause counts as one late tick.
It sheds by transfers and not by standing aside, so a false alarm costs little.

**False alarms of a slow disk.** Sixty nodes on eight busy cores raised 17 while they formed, with no disk slowed. We did not establish by which rule. One had a leader stand aside if it reached a bare majority and syncs took over 0.1 s,
and a busy processor brings about both. But if all three disks are alike, no other leader would commit sooner. So that rule now also needs one disk to be four times slower than another, and the warning gives its figures.
