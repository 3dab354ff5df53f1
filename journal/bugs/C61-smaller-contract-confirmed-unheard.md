# A smaller contract was confirmed though a working shard had not heard of it

Fixed. [A smaller share is held before it is recorded](../held-before-recorded.md). The rest of this page is from before that.

- **Background.** The first fix mended the false confirmation, and a change that is asked for during a partition. It left a partition that begins as the change is made.
- **Found by** a developer, while testing the proof of [C2](C2-no-block-without-the-fleet-group.md).
- **Symptom.** Ten nodes were split, with the fleet group's majority on one side and a shard on the other. A share was lowered from 140 kW to 80 kW, and the API confirmed it. The shard went on renewing 143 kW, which breaks promise 5.
- **Cause.** A change was confirmed once the fleet group had it. A shard that did not answer was taken to be down, and to renew nothing.
- **Fix.** Nothing can reach such a shard, so the API no longer says that it has. After the commit it waits for each shard that the schedule takes something from. If one does not answer, the reply is a 503 that names it, and says that the contract is set. All other shards follow at once, as before.
- **Test.** `virtual.TestASmallerContractIsNotConfirmedUntilItsShardHasHeard`. Its scenario broke promise 5 before. The promise already begins the lease at the confirmation when more than two nodes are out of reach, and the checker is unchanged.
- **Cost.** Such a change takes one more reading of those shards. While one has no majority, every change to a schedule that lowers its region gets the 503, though it is made. The shard's plans stay too large until it is reached: only its homes' leases could end them, and a shard must work without the fleet group.
  `TestALendersShareShrinksWhileItCannotBeHeard` [needed more](checker.md#c9s-test) to stay as strict.
- **Attacked,** on seven real processes. Across a partition a halved share got the 503, and so did the cancelling of a larger block. With a shard's majority dead, another region's share fell in 3 s, and that shard's own was set too. The command line then tries every node, takes 25 s, prints the message and exits with 2. After a restore, two smaller contracts were each confirmed within a second.
  A cancellation cannot be repeated as the message asks: it then gets a 404, which confirms nothing. The command line prints both answers. Set the contract again instead.

## The contract was in force without its confirmation

- **Symptom.** Across that partition 162% of what was shown as sold stayed armed, until the run ended. The checker waits for the confirmation, but the contract was in force without it.
- **Cause.** A dead shard and a cut-off one look the same, a shard must work without the fleet group, and a share could fall while its shard was unheard. One of the last two had to go.
- **Fix.** Before the commit, each shard that the change takes something from must answer (`Config.TakenFrom`), and so must each that has borrowed from those. Otherwise nothing is changed, and the 503 says so.
  Other changes go through as before, and a block that is already booked begins on time.
- **Tests.** `virtual.TestPlansKeepToWhatIsSoldThoughAShardIsOutOfReach` was expected to fail, under another name, and passes with the same scenario and look. `apiserver.TestAShareFallsOnlyIfItsShardAndItsBorrowersAreHeard` has the borrowers: without that part, a play of 15 nodes with a borrower cut off had 139 kW in force for a limit of 110, after a confirmed change. It passes with it, but is too heavy to keep.
  `fleet.TestAChangeTakesOnlyFromShardsThatItLeavesWithLess` has the changes that need no shard. Two tests that demanded the old way [were replaced](checker.md#c61s-refusal).
- **Run again.** In virtual time, 40 times in 40. For real processes, see below.
- **Cost.** A region cannot be lowered while one of its shards, or one that covers for it, has no majority: during the very outage that may call for it. Nor can static turn to droop then. With five nodes a shard has a majority whenever the fleet group has, unless its own seats are halted or waiting.
- **What failed.** The first version asked those shards once more, just before the commit. That made every smaller contract up to 200 ms later, and a test of restoring failed.
- **What is left.** A shard can be cut off after it has answered and before the new fleet config reaches it, which takes a few round trips and syncs, or 3 s more if some other shard is away. The 503 then says that the contract is set, as before.
  `apiserver.TestAShardKeepsToAContractThatIsSetAsAPartitionBegins` finds that moment, and was expected to fail. The same goes for a borrower ([C130](C130-smaller-share-confirmed-without-its-borrower.md)).
- **The attempt that failed.** Each shard committed the smaller share before the fleet group did, and held it until it saw a later fleet config. A change that was given up made that config at once. This was built for a standing share, without blocks, covers or borrowers.
  Nine nodes in virtual time were cut apart at 60 moments, 20 ms apart. No shard was then over what was sold. But in 33 plays the answer was "the contract is not changed", and a lease later the shard still had 60% of its sold share, as it would until the healing.
  So an excess that the caller is told of became a shortfall, against a contract that still stands. It was dropped.
- **Why no order of commits will do.** Take the last message between the fleet group's side and the shard's that either needs before it acts on the change, and cut just before it arrives. Its sender cannot tell that from a cut just after.
  So after some cut, one side has acted and the other has not. If that is the fleet group, the shard is over the contract, and if it is the shard, it is under. Only a shard that stops renewing without the fleet group is never over, and then it is short in every such outage.
  Undoing an unconfirmed change would not do either: callers may have read it, and the shard may have taken it.
- **The argument, checked** by a second reader, by reading only. It holds, for what it claims: no order keeps the shard both from being over and from being under. It is the two generals' problem.
  The change begins on one side, so some message is needed, and a run that succeeds has a last one. Its sender needs nothing later, and acts. Timeouts and agreed times do not help, as the sender's view is the same in both runs. Nor does passing the news through homes, whose links can be cut at the same moment.
  It does not show that the excess is unavoidable. Committing in the shard first ends it, as the attempt showed, and leaves a shortfall instead. So the open case is a choice between two harms, and promise 5 alone could be kept.
  The attempt's false answer, "the contract is not changed", was not forced either: it could have said that the shard may already have the smaller share. That would still leave the shard short of a contract that stands.
  The argument also needs a cut that leaves each group a majority, on different sides. Groups with the same voters allow none, which is why five nodes are safe, but more nodes would then share no work.
- **Attacked,** by another, on real processes. With a shard of seven nodes working across a partition, each of these was refused in 3 s: half its share, a smaller block, less cover, droop, a block of droop, and a smaller share or block for its lender. A third region was still lowered, and the far one raised, which once took 9 s.
  A borrower that was cut off just after it had answered got a false confirmation: [C130](C130-smaller-share-confirmed-without-its-borrower.md).
  On five nodes the refusal never came. Over 100 smaller contracts were all confirmed: just after two nodes were killed or paused, leaders among them, as they came back, and through two dips and a healing with 8,000 homes.
  With every sync slowed to 0.5, 1 or 2 s, 6 single calls of 9 ran out of time with a 503, and 4 of 9 did before the fix. At 2 s the command line, which tries again, set three of three, in about 32 s each.
