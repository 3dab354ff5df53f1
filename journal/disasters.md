# Going on after three of five are lost

**Today.** With the disks lost, `decide --accept-loss` goes on from the best log, and the whole fleet begins a new epoch. With the machines and their
identities lost, `prearm recover` makes a new cluster from the disks that are left and the authority.

## An accepted loss

**The problem.** The group went back in time and told nobody. A lender that had forgotten its loan filled its share while the borrower kept
it: 114.5% of the contract, for good. A fleet group that had forgotten two fleet configs numbered the next ones alike, so no node took them,
and a confirmed contract was not in force.

**Who knows of the loss?** The seats that were told to accept it are the empty ones. The survivors, who will lead, may never have restarted.

- *Have `decide` write a new fleet config on each node.* A survivor out of reach at that moment would lead without it, and it is one more way for a fleet config to avoid the log.
- **Chosen:** a seat that needed the decision keeps the loss's number on disk, and votes only for a candidate that knows it. Every majority
  includes such a seat, and every leader's first entry gives the number to the machine. A decision that was not needed costs nothing.

We meant to give the number only once, from a leader whose log had no entry of a later term. The library's own empty entry comes first, and would have passed for it.

**The epoch.** The shard empties its floor and raises no share. The fleet group sees its number, or its own, and commits the next epoch, built on the newest
fleet config that the leader's node holds. Every shard then forgets its loans. Unlike after a restore they do not all start together, and a borrower that is
cut off could hear late, so none raises a share until all have come within their own. The price is that one dead shard holds up the rest, as it does a change of contract.

Rebuilding the loans from the other party's books would spare the healthy shards. But old news of the lost future can still be on its way, and the epoch already shuts that out.

**What the checker caught.** The new epoch withdrew the published loan at once, while the borrower's devices held plans at 120% of its share. A region that is
relearning now publishes the most that it can have borrowed. The same had been true after a restore.

## A disk that was given up comes back

**The problem.** `decide` said that stopped nodes must come back empty, and nothing made them. One that came back took the leader's snapshot, but kept its own archive, since that reached as far.
The hashes covered only the newest history, and agreed. Once it led, every later report was `missing`, and disks that were refilled from it lost them too.

**Wrong guess.** We had a check that stopped a node whose snapshot differed from the leader's log. It needed the leader still to hold that entry, and the two histories to use different terms. Neither is sure:
the group's new terms went on from the survivors', which the lost history had used as well.

| option | why not |
|---|---|
| Name the stopped seats in the loss, and empty those | A disk that was only unplugged, or an old copy, comes back in a seat that was not named |
| Empty every disk that has not heard of the loss | A survivor that restarts just then would destroy the only copy |
| Leave it to hashes of the whole archive | The replica votes, and may lead, until the next comparison |
| **The loss says where the kept log ended, and every message carries it** | Chosen. It costs 5 bytes a message until there is a loss |

A replica that has not heard of the loss, and whose log goes beyond that end, steps aside. Like any other it is emptied only when three others are further on, so a mistake here stalls a group and destroys nothing.
Terms also jump to the loss's number, which is a time in milliseconds. Raft's own rules then rank every old log below the new one.

Of 20 drawn schedules (`TestGivenUpSchedules`), 19 failed before, 8 of them with saved reports lost. What the disk held of the lost history is not merged back: its entries have the same indexes as the new ones.

## Machines that are gone

**The problem.** New nodes are admitted by the fleet group, which had no majority, and a backup needs every leader. So two good disks were useless.

- *Have the authority issue the lost identities again.* A stolen or merely cut-off machine would then be a second holder of its seat.
- **Chosen:** a new cluster, as a restore makes, with a new id that shuts the old machines out. For each group we take the disk whose log would win an
  election, which holds all that the others know to be committed. Its whole log is replayed, since nobody can say how much was committed and an extra entry harms no one.

It says when each group's log ends, and claims that nothing is lost only with three copies. **Not covered:** the disks are believed, where a backup is signed.
And a statement names places in the shards' logs, so one made from entries that were lost cannot be drawn up again.
