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

## Machines that are gone

**The problem.** New nodes are admitted by the fleet group, which had no majority, and a backup needs every leader. So two good disks were useless.

- *Have the authority issue the lost identities again.* A stolen or merely cut-off machine would then be a second holder of its seat.
- **Chosen:** a new cluster, as a restore makes, with a new id that shuts the old machines out. For each group we take the disk whose log would win an
  election, which holds all that the others know to be committed. Its whole log is replayed, since nobody can say how much was committed and an extra entry harms no one.

It says when each group's log ends, and claims that nothing is lost only with three copies. **Not covered:** the disks are believed, where a backup is signed.
And a statement names places in the shards' logs, so one made from entries that were lost cannot be drawn up again.
