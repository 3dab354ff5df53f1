# A smaller share is held before it is recorded

**Today** a contract that takes something from a shard is first a *proposal* in the fleet config. Shards keep within both it and the recorded contract. It is recorded once they and their borrowers have committed to that.
A smaller block that plans of an earlier, longer lease would outlast is refused.

## The problem

Twice the books sold less than the fleet would give.

- [C61](bugs/C61-smaller-contract-confirmed-unheard.md): the sale was recorded, and then the shards were told. A shard that was cut off in between renewed its larger plans until the cut healed.
- [C232](bugs/C232-a-smaller-share-after-a-shorter-lease.md): the lease went from 900 s to 20 s, and a smaller block began 25 s later. A dip in it got 120%.

C61 is the two generals' problem: after some cut, one side has acted and the other has not. We can only choose which. A shortfall that is shown is safer than an excess.

## The options for C61

| option | result |
|---|---|
| Record, wait for the shards, and answer 503 if one is silent | The caller is told, but 162% of what was sold stayed armed |
| Also ask the shards before recording | Ends that for a cut that has already begun. A window of a few round trips was left. The question is kept, since it spares the other shards a useless shortfall |
| Each shard commits a smaller share that the API sends it | Never over in 60 cuts, and short in 33. It had no blocks, covers or borrowers, and its answer hid the shortfall |
| Roll out the lesser of the two contracts as a change of its own | Not built. The rollout would forget how large the earlier contract was, which sets the room for old responses |
| Send the proposal as an order to each shard | Not built. A shard follows blocks by its node's fleet config, so it would need a second copy of the schedule |
| **A proposal in the fleet config, which caps each assignment** | Chosen. Blocks, covers, products and loans follow by the code that they already had, and a shard's state is unchanged |

Nothing grows for a proposal, so to give one up needs no waiting. The request does that when it fails. If the request has died, the fleet group's leader does, after 30 s or one lease if that is less.
A shard never does: it cannot know that the proposal was not recorded.

A fleet group that is restored from a backup with a proposal knows no more than a cut-off shard does. So it holds that until the contract is set again.
The first version let it lapse, and we blamed that for a failure of `TestARestorePublishesNoCoverOfAContractThatHasEnded`. It was a real fault, but not the cause.
The sale had a revision of its own, so a restored shard seemed to have missed an assignment, and published the old cover. A sale that orders just what is held keeps the proposal's revision.

Only one proposal stands at a time, since two that replaced each other might never be recorded. A request that runs out of time leaves its proposal, so that on slow disks the next try has less to do.

A node that holds a proposal cannot know which contract is sold. As when the clocks disagree, `share_w` is then the lesser. The shortfall counts from the recorded one, and the warning `contract_proposed` gives both.

## The options for C232

| option | result |
|---|---|
| Count the old lease in the score's band, and show when its plans end | Kept. The figures are true, but the dip still gets 120% |
| **Refuse the block, and name the earliest start** | Chosen. A plan cannot be taken back, so nothing else could meet it |
| Also refuse a smaller standing share, or a shorter lease when such a block is already booked | No. Neither names a time that the fleet could miss, and a refusal would only keep the larger plans for longer. Those changes take the lease that the plans were granted with, and the answer gives its end |

The refusal goes by the longest that an old plan can last. Most homes take the shorter lease at their next check-in, but one that is cut off does not.

## The cost

A smaller contract takes two entries in the fleet group's log, and counts twice against the rate limit. Its shards shrink as soon as they did, but others begin to grow one commit and one reading of the shards later.
After a cut at the wrong moment, a shard is short of a contract that stands, until the cut heals.

## Tests

- `apiserver.TestAShardKeepsToAContractThatIsSetAsAPartitionBegins` moves a cut towards the worst moment, 100 times.
- `apiserver.TestAShardThatHoldsAnUnrecordedShareSaysSoAndGetsItsOwnBack` has the 503, the warning and the healing.
- `fleet/proposal_test.go` has the rules. `fleet.TestAChangeSoonAfterAShorterLeaseAllowsForTheOldPlans` booked its block with the shorter lease, which is refused. It books it earlier, with the same assertions.

## Attacked

A second reader found two ways round it. Both came from `disarm`, which was built at the same time, as an amendment of the schedule that waited for no shard.

| way round | what happened | mended by |
|---|---|---|
| Cut a shard off, stand its region down, and then set a smaller share | The stood-down region had no share to lose, so no shard was asked, and the smaller share was recorded. The shard had heard of neither, and went on granting the larger: C61 again | `TakenFrom` compares what is *sold*. Test: `apiserver.TestAStandDownLetsNoSmallerShareBeRecordedUnheard` |
| Restore a backup, and then run `disarm` or `arm` | An amendment says that the operator has seen the contract. So the restored one, which may have been replaced after the backup, counted as confirmed, and a proposal that was held in doubt was dropped | Arming is a command of its own, which touches only the list of regions. Test: `fleet.TestAStandDownConfirmsNoRestoredContract` |

The same reading found that a stood-down region was left out when choosing which dips are events. Those go by what is sold too.
