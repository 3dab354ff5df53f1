# N352: a second campaign spoilt the only election that could get through

- **Status.** Fixed in part: see [what is still open](#still-open). A vote that takes over a second [still does not count](../congestion.md#what-remains).
- **Symptom.** `virtual.TestASurvivorWithAFullLinkIsNotTakenForDead` failed in the audit at f2164a04, and at 9e5abcd4 under 3 of the orders 1 to 18. Each time a group elected a leader about 20 s into the storm.
- **Cause.** A site is lost at the storm's peak, and half of the groups need the vote of a node whose link is full. That link clears for a moment between the reports and their first resends, and the groups elect then.
  An election that is spoilt has no second chance for some 20 s. We logged each campaign in three failing runs, and in each a second replica had campaigned as a *last resort*: once it split the vote, and twice it deposed the winner.
  That timer, of 2 to 4 s, made no allowance for full links. Nor did a candidate's own, which began a new term after 0.3 s.
- **Fix.** The last resort waits longer by the [slack](../lost-site.md#slack). And a replica that sees a new term, its own included, leaves that election as long as the slack, up to a vote's life of 1 s. With no slack, neither changes anything.

  | with N350's and N351's fixes, and | orders | fail | mean p99 of orders 17 to 22 |
  |---|---|---|---|
  | slack in a candidate's own timer only | 1 to 18 | 3 | |
  | a new term is left alone | 1 to 24 | 1: order 17, where two campaigned within 21 ms | |
  | **and the last resort waits** | 17 to 22 | 0 | 25.3 s |
  | and a connection keeps its peer's slack through a silence | 17 to 40 | 0 | 27.5 s |

  At 4ddd7c0a, orders 1 to 24 all pass. Their mean p99 is 26.0 s, against 24.4 in the 15 runs that passed before any of these fixes. The test allows 35.
- **What lost.** The last row. In order 17 a node had also hung up on the slow one, whose excuse had run out, and then gave up two groups. Keeping such connections seems to cost 2 s, and we did not find why. It is the variant `patient-connection`.
- **Test.** `multiraft.TestVotesOnFullLinksAreWaitedFor`.
- **Marked test.** `multiraft.TestAGroupElectsALeaderThoughVotesTakeOverASecond` shows what is left.

## Still open

No leader is elected while a needed vote takes over 1 s. The timeout could follow the round trip. `multiraft.TestAGroupElectsALeaderThoughVotesTakeOverASecond` shows it, and is marked as expected to fail.
