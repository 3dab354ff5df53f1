# Notes: restarting without a person

**Today** a replica writes how far it has got in a *note* that is not on its disk. After a crash, or a clean stop and a reboot, it goes by that note, though two nodes are down and others restart with it.
Only a loss of power erases notes. Then [the census](census.md) and [pledges](pledges.md) apply as before.

**The problem.** A promise check ran five real nodes through what operators do every week. Where etcd was writing again within 2 s, we stopped until someone ran `cluster decide`, and a lease later the reserve was gone.
etcd trusts its disks, and promise 6 forbids that. [N14's proof](bugs/N14-two-failures-while-a-seat-moves.md) says that only something outside the disk can help.

| five real processes, 600 homes, a lease of 24 s | before | now, from the last start until the whole reserve is reported |
|---|---|---|
| one is dead, and two restart together | waited | 1.7 s |
| a zone is lost, and a third node crashes with it | waited | 1.5 s |
| a zone is down, and the rest restart by `/healthz` | waited | 1.6 s |
| a zone is down, and two restarts overlap | waited | 1.3 s |
| all five are killed on machines that stay up, and four return | waited | goes on |
| a zone is down, and the rest restart by `/readyz`, or one is killed twice | went on | goes on |

The first, third and fourth took as long when every start also erased the node's memory, as a reboot does. The fifth then waited.
Each was run once, with six other such clusters on the same four cores. The quiet start is 1.1 s of each figure.

## The rules

They are in `multiraft/note.go` and package `locker`.

1. Between a sync and any vote or acknowledgement that rests on it, a replica writes its term and last synced entry in its note.
2. **A note is in one place at a time.** That is a file in the machine's memory. At a clean stop it moves to one peer, which moves it back, or on to another if it stops too. A move that fails loses the note.
3. **Each run claims its seat** from all who answered its census, before it takes part, and from the rest later. Notes record those claims.
4. **A note counts only if two trusted peers name one of its runs as the holder.** A peer is trusted if it is past its census, or its own note counts. So three that restart together vouch for each other.
5. A note is void if its disk has had a start since. Starts are counted on the disk.
6. Notes in the machine's memory are void if its clock has lost over a second against a peer's, and are used only once two peers' clocks agree. A peer that has rebooted [shows its wall clock](bugs/N3001-notes-were-doubted-once-peers-had-rebooted.md).
7. A census that relies on peers with no trusted note claims their seats for them too.
8. A note that was written under a pledge needs both witnesses among its vouchers.

**Why it holds.** By rules 1, 2 and 6, a note covers all that its runs did. So it is wrong only if another run has taken part without it. That run took an ordinary census, and claimed the seat from three of the four peers, or from both witnesses (rule 8).
Any two vouchers include one of those. That one forgot only if it is itself on a wrong note. Take the first such run among the trusted: the peer that it told was still on its true note, which has the claim, or had none, and rule 7 has voided the one that it might get.
By rule 5, a node with a wrong note also has an old disk, so at most two have. The barrier also takes in the vouchers' notes, which are a majority's, so that "caught up" still means all that was committed.

| what happens | what stops a loss |
|---|---|
| the disk is put back, and the machine stays up | the note is newer, and sets the barrier. The node goes on if a peer has those entries |
| the same, after a clean stop and a reboot | the same: a peer has the note |
| a container keeps neither `/run` nor `/dev/shm` | after SIGTERM a peer has the note. After a crash there is none, which is safe |
| a clone runs elsewhere, and the first machine starts again | rules 3 and 4 |
| the node moves away with its disk, and back | rule 5 |
| a snapshot brings back the memory too | a node that was stopped cleanly left no note in it. Otherwise rule 6, and rules 3 and 4 if the node has started since |

## The model

`experiments/notes` has one group, two machines for each node, clones, snapshots, wipes, pledges, and a new partition at every step. At most two disks are old.

| taken out | in the model | in the real code (`TestEachSafeguardIsNeeded`) |
|---|---|---|
| nothing | no loss in 5 million walks, with 1.8 million starts by a note | |
| rule 1, the barrier | a loss in walk 2,439 | a loss, for a follower and for a leader |
| rule 2 | 15,743 | a loss |
| rule 3 | 33,398 | only that a late claim undoes a newer one |
| rule 4, vouching | 10,047 | a loss |
| rule 4, the second voucher | 21,265 | a loss |
| rule 4, doubting the vouchers | a written history | a loss |
| rule 5 | a written history | a loss |
| rule 6 | 26,203 | a loss |
| rule 7 | a written history | not played |
| rule 8 | 391,160 | a loss |

Our first model took plain random walks, and found a loss for only two of the ten in 400,000 schedules. So its "no loss" meant nothing. The second starts each short walk from a kind of world that it has met, and still misses three.

## What lost

All of these fell to an argument, and were not built.

- **A mark in tmpfs alone.** It fails at a reboot, at a new pod, and for a clone.
- **Leaving the position with every peer.** C stops, comes back with A and B, saves a report, and is put back. D and E still hold a position that matches its old disk. One old disk is enough.
- **Asking a majority of those who were told.** That was our first design. But two nodes that restart together must vouch for each other. C and D then go on once with A, and again, put back, with E. Hence rule 2.
- **Keeping the note in memory and with a peer,** so that either will do. It has the same fault.
- **Noting unsynced entries.** A crash loses them, and all three would wait for an entry that nobody has.
- **Deleting pledges.** We wanted one rule. But let a zone be down, and a third machine lose power, or its container be killed with its memory. No note is left, and by N14's proof only a promise made beforehand can tell the histories apart.
  That goes on today, and is the likeliest second fault in a long outage. A pledge can be recast as a note that is lodged in advance, but it still needs the shunning and the taking back, which are most of its code. So pledges stay, for that case alone.

**What it costs.** One write of 256 bytes to memory for each group in each sync: 11 µs on a machine with twice as much work as cores (`BenchmarkKeep`). One more round trip and one more synced file at a start. A node that holds a stopped peer's notes and then loses power loses those too. So a node chooses a peer in its own zone first.

Nodes that stop together [choose different peers](bugs/N1900-one-peer-held-two-nodes-notes.md).

**Not covered.** A machine that is resumed from a snapshot of a *running* node has not restarted: see [one run votes](one-run-votes.md). Rule 6 assumes that a snapshot brings the monotonic clock back with the memory.
If a hypervisor advances that clock, rules 3 and 4 are all that is left: they miss a snapshot of a running node that is put back and killed at once. We tried no real hypervisor.
A node whose whole disk is empty still needs three peers for its fleet config, so with two down it waits.

## After a power cut, with one machine gone

We found no sound way on, and the group still waits for that machine or for the operator. All five lose power, and E never returns. Compare:

1. Every disk is sound, and A, B, C and D all lack anything that E alone has.
2. Just before, C, D and E confirmed a change that A and B did not get. C and D come back with their disks as they were before it.

The four have the same disks in both, and no memory. In the second they must not go on. So they need a witness that knows of *every* confirmed change, and that they can be sure of hearing.

- **Homes** know their own plans and receipts. But the lost entry may be one home's report, and that home may be off. The four would have to hear from every home, and one that lies could stop them for good, against promise 8. Homes also know nothing of a revoked token or a smaller contract.
- **The meter** is told only of its own posts. To cover the rest, no change could be confirmed before the meter had it. It would be a sixth replica that every commit needs, on a home's line.
- **Time** does not help. The disks' last entries may be from a moment before the cut in both histories.
- **Going on with plans only,** once every lease has ended, would need the contract, which may be what was lost.

What would do is a counter that survives a loss of power and cannot be put back, as in a TPM. It would have to be raised in every sync, and those take tens of milliseconds and wear out.
