# One run of a node votes

**Today** each process of a node has a *generation*. Its peers refuse an earlier one, which stops when it hears of that. A process that has stood still takes [the census](census.md) again before it takes part.

**The problem.** The census assumed one process for each node, and that only a start could bring back an old state. [Real processes showed](bugs/N3006-two-runs-of-a-node-both-voted.md) both to be false: a machine that was given up thawed beside its successor, and one was resumed from a snapshot. Each lost over half of 40 saved reports.

## Two processes

The rules are in `multiraft/roster.go`.

1. A process begins with its wall clock for a generation. Until one of its replicas ends a census, it rises above any that it hears of for its node. A census during which it rose does not count.
2. Each call between replicas names the latest processes of the group's five nodes. An append names only its two ends. The receiver takes those in *before* it answers, and refuses a caller that has been replaced.
3. A candidate gets no vote from a replica that knows of a later process than it does, for any seat. It drops the votes of processes that it has since heard to be replaced.
4. Answers to a census, notes and probes all pass generations on. So a peer that restarts, or was away, learns of them.
5. A process whose generation is fixed, and that hears of a higher one for its node, falls silent and stops.

**Why it holds.** A census with a leader, or with all five, hears three peers. By rule 2 each has shut the earlier process out before it answers, so the answers cover all that they did with it. A majority with that process needs one of them.
That leaves a fourth peer that leads them both. It was not the leader at the census, so it needs one of their votes, and by rule 3 it then knows. A census by a pledge hears both witnesses, which then refuse to release the earlier process from it.

## An old memory

The rules are in `multiraft/lapse.go` and `mesh/lead.go`. A machine that is put back to a snapshot of a running node is the same process, so no generation helps. Only its clock can tell:

| what shows | what else looks the same | what the census then needs |
|---|---|---|
| it has *lost* over 1 s against a peer's, by a bound from a round trip | a virtual machine that was paused | three peers that are past their own census; or all four; or its pledge |
| it has *leapt* by over 1.1 s | a process that was paused, and a suspend | any three peers with whole disks; or its pledge |

Until then the replica does not lead, vote, acknowledge, pledge or keep a note. A leap is noticed by whoever acts first. Lost time is noticed at the first ping, which comes before any call on a connection.
A leader may have made entries before that ping. Its forgotten self may have made others with the same term and index, and Raft would take them for the same. So if any peer has got further, that replica is emptied and refilled.

## What lost

All of these fell to an argument.

- **Refusing any run but the one that last claimed the seat.** Claims have no order. The earlier process repeats its own to each peer that restarts, and would win the seat back.
- **Fencing by the claim, after the census.** What the earlier process acknowledges between the two is in no answer.
- **A generation for each seat.** An heir takes no census, so one whose clock is behind its leaver's would seem to be replaced.
- **Counting starts on the disk.** The second process may have an empty one.
- **Stopping the node after a lapse,** to be restarted. The thawed machine would then be the later process, and displace its successor.
- **The whole census after a leap.** With one node down, a host that stalls two others for a second would stop their groups until a person came.
- **No census after a leap.** A hypervisor may move the clock on as it resumes a machine.
- **Cutting a resumed leader's log in place.** The log's file has no record for that, so the entries would return at the next start.

## What it costs

- 9 bytes in a probe, 8 in a call of appends, and 45 in any other call between replicas. A reading of the clock for each proposal, and two for each append.
- A pause of over 1.1 s ends the node's leaderships, and costs a round trip. After lost time, a seat that it led is often refilled, and `seat_diverged` says so.
- **If a group is left with three nodes while one of those is paused, it now waits** for a fourth, or for `cluster decide` ([N5300](bugs/N5300-a-pause-beside-two-failures-stops-a-group.md)). So it does if a witness of its pledge restarts meanwhile, or if two machines lose time together while a third is down. Each is the very history in which a snapshot loses data.

## Not covered

- Two machines whose services both restart by themselves replace each other in turn, until one is disabled. Each start takes a census, so that costs no more than a node that keeps crashing.
- A *running* machine that is cloned with its notes, while two peers are cut off from the clone. For the clone's side that is a crash as two nodes die, and for the other side nothing has happened.
- Lost time shows only against a peer that has not rebooted since the snapshot. We take a machine to need over a second to be put back. A leap is safe for one old memory at a time, and lost time for two. We tried no real hypervisor.
- If the wall clock goes back between two starts, and the only peer that heard of the first is away throughout the second's census, the second stops when that peer returns. Its next start mends that ([N5302](bugs/N5302-word-of-ended-processes-stops-their-nodes.md)).
