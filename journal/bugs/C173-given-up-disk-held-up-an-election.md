# C173: a given-up disk that came straight back kept a shard without a leader

- **Status.** Mended.
- **Found by** given-up schedule 6800153, under order 1.
- **Symptom.** A loss was accepted, and the machine that was given up started 0.2 s later. Its seat stepped aside, as it should. But the shard had elected nobody when the run ended, 145 s later.
- **Cause.** The given-up log ended at entry 380, and the kept one at 37. A survey is meant to count such a log as an empty disk, but `survey.dropGivenUp` changed a copy of the survey, and so did nothing.
  The others' census then set their barrier at 380, so they would vote for nobody. And the given-up seat is emptied only once the group has gone on.
- **Fix.** It changes the survey itself.
- **Test.** `multiraft.TestADiskThatWasGivenUpHoldsUpNoElection` fails without it.
- **Run again.** The schedule is kept, and passes under orders 1 to 3, and in 40 plays of 40 with goroutines free. Seeds 1 to 20 of its family passed once, and so did `multiraft` at the long depth.
- **Cost,** by reading. A given-up disk now counts among the empty ones, as was meant. With two more empty and no leader, a replica that has restarted waits for the loss to be accepted again.
- **What failed.** The test at first gave the decision to the given-up node too, and passed without the fix, since that lets its seat be emptied.
- **Attacked.** On five real nodes, 108 runs: the given-up node started again or was resumed, up to 4 s after the decision; two came back together; all restarted; and two more disks were emptied.
  Each cluster became whole, and every node gave the same roster. In 42 the loss had taken effect, and nothing that was given up came back. One of three runs with two more disks emptied needed the decision again, as `status` said.
  No run was shown to hit the moment before the first election. By reading: if the kept disks are lost too in that moment, and only a given-up one is left, the group says that every disk is empty, and takes no further decision.
- **The rest is marked** by `multiraft.TestALossIsAcceptedAgainWhenOnlyAGivenUpDiskIsLeft`.
