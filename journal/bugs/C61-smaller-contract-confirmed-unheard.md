# A smaller contract was confirmed though a working shard had not heard of it

- **Status.** The false confirmation is mended. **Open:** the shard's plans stay over a contract that is set, for as long as the cut lasts.
- **Found by** a developer, while testing the proof of [C2](C2-no-block-without-the-fleet-group.md).
- **Symptom.** Ten nodes were split, with the fleet group's majority on one side and a shard on the other. A share was lowered from 140 kW to 80 kW, and the API confirmed it. The shard went on renewing 143 kW, which breaks promise 5.
- **Cause.** A change was confirmed once the fleet group had it. A shard that did not answer was taken to be down, and to renew nothing.
- **Fix.** Nothing can reach such a shard, so the API no longer says that it has. After the commit it waits for each shard that the schedule takes something from. If one does not answer, the reply is a 503 that names it, and says that the contract is set. All other shards follow at once, as before.
- **Test.** `virtual.TestASmallerContractIsNotConfirmedUntilItsShardHasHeard`. Its scenario broke promise 5 before. The promise already begins the lease at the confirmation when more than two nodes are out of reach, and the checker is unchanged.
- **Cost.** Such a change takes one more reading of those shards. While one has no majority, every change to a schedule that lowers its region gets the 503, though it is made. The shard's plans stay too large until it is reached: only its homes' leases could end them, and a shard must work without the fleet group.
  `TestALendersShareShrinksWhileItCannotBeHeard` [needed more](checker.md#c9s-test) to stay as strict.
- **Attacked,** on seven real processes. Across a partition a halved share got the 503, and so did the cancelling of a larger block. With a shard's majority dead, another region's share fell in 3 s, and that shard's own was set too. The command line then tries every node, takes 25 s, prints the message and exits with 2. After a restore, two smaller contracts were each confirmed within a second.
  A cancellation cannot be repeated as the message asks: it then gets a 404, which confirms nothing. The command line prints both answers. Set the contract again instead.
- **What is left.** Across that partition 162% of what was shown as sold stayed armed, until the run ended. The checker waits for the confirmation, but the contract is in force without it. `virtual.TestPlansKeepToAContractThatIsSetButNotConfirmed` is expected to fail.
  The argument under **Cost** holds while a shard must work without the fleet group, and a share must be able to fall while its shard is unheard: a dead shard and a cut-off one look the same. Giving up the second would mend it for changes, if each shard committed its smaller share before the fleet group did. That was not tried, since a region could then not sell less during the very outage that calls for it.
