# An entry that cannot be applied

**Today.** A seat whose machine panics, fails or takes 1.5 s over an entry *halts*. It still copies the log and votes, and the node's
other groups go on. A seat that can apply the entry leads. If none can, the operator has the group *skip* it, by a record in its own log.

**The problem.** One `meter import` took the fleet group more than 20 s to apply. The watchdog counted that as a write, so all five nodes stopped,
blamed their disks, and did so again at each replay. After only 1.5 s it had already made every shard's leader on the node step aside.
A panic ended the process. Raft copies a bad entry as faithfully as a good one, so five replicas are no help.

**Containing it.** Go cannot stop a goroutine, so the machine must be safe to abandon. It now touches only its own memory: it returns
the block to archive and the fleet config to publish, and the seat does those under the disk's watchdog. Readers take the seat's lock, which a
hung machine does not hold. Each entry is applied on a goroutine of its own, for 2.1 µs (`BenchmarkApplyInTime`). If a slow entry finishes
after all, the seat replays what it missed and goes on, so the limit can be short.

A process for each group would also contain running out of memory or stack, which this does not. It would put a pipe in the path of every check-in.

**The way out.** These were weighed by argument.

| option | |
|---|---|
| Treat a panic as a refusal, and go on | The state may be half changed, and differently on a node with another version. A hang has no such moment. |
| A list of indexes in each node's configuration | A node that was away, or refilled, can miss it, and then differs. |
| A command to the fleet group | That may be the group that is stuck. |
| **A record in the stuck group's own log** | Chosen. Only the machine has halted, so Raft can still commit, and every seat meets the record however late it comes. |

On meeting it a seat builds a new machine from its snapshot and log. The entries queued behind the bad one are left out too: they are often
its retries, their senders were given errors, and a command should not take effect an hour after that.

**Proving that nobody was told.** Our first plan was to ask the five seats whether they had applied the entry. That needs all five, and a
seat that restarts with an older version has forgotten that it did. So a leader that halts fails its waiting proposals, serves nobody
for the rest of its term, and writes that in the log. A skip needs such a *resignation* from every term that has a proposal from that entry
on. The leader gives up its claim only once the resignation is committed, or a successor could overwrite it.

**Proving that no majority has applied it.** A slow entry can finish at any moment. So the leader first commits a *hold*, which stops each seat that has it
from applying the entry, and writes the skip only once three say that they are held ([N15](bugs/N15-skip-races-a-slow-entry.md)).

**What is left.** If the leader dies between the commit and its resignation, there is no proof and the skip is refused. Then the ways out
are a mended program, or `prearm recover --drop-from`, which calls it a loss. A hung goroutine spins until its node restarts. A home whose
check-in is the bad entry will send it again. A hang in taking a snapshot stops that seat, and the node's other snapshots, until the node restarts. [An alarm](bugs/K45-a-hang-in-a-snapshot-was-not-announced.md) says so.
