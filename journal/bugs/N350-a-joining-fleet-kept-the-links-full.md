# N350: a fleet that joined at once kept slow links full for good

- **Status.** Fixed in part: see [what is still open](#still-open).
- **Symptom.** `virtual.TestALongStormEndsThoughItsLinksAreFewerAndSlower` failed under 6 of the orders 2 to 14, at 9e5abcd4. Under order 2 no home held a plan when the run began, and its storm never ended. No promise's check failed.
- **A wrong guess.** The run said that 1,000 of 6,000 homes were enrolled, so we looked for a fault in enrolment. But every home had its credential. Only one shard could say so.
- **Cause.** There were two.
  1. A home that has had no reply has not been told how to pace itself, and its waits stopped growing at 4 s. A node's 1,000 homes so sent 285 packets a second, to a link that carries 357. With the replies and the nodes' own calls, its queue never emptied.
     Leaders gave up, no vote came within its second, and so nobody could answer the homes.
  2. The homes came before the nodes had measured their links. [Slack](../lost-site.md#slack) was then reckoned at 600,000 packets a second, which gave none.
- **Fix.** A device that has never held a plan doubles its waits from the fourth resend, up to 15 s. No reserve counts on it yet. And a link that is not measured is given slack as though it carried 1,000 packets a second.

  | orders 2 to 7 | pass |
  |---|---|
  | before | 2 |
  | slack alone | 1. Under order 2 the first leader held on for 3 s longer |
  | slack and back-off | 6 |

  We expected the slack to be the cure, but no patience empties a queue that is filled faster than it drains. The back-off was not played by itself. At 4ddd7c0a, orders 2 to 13 all pass.
- **What it costs.** A new home that could reach no node for a while may join up to 15 s after it can, and not 4, or 30 s if it then loses a packet. So may one whose disk is blank.
- **What is left.** Homes that reboot together also forget their pacing, and still resend every 4 s, since the reserve waits for them. We have not played that on links so slow. Agents of 7561ec7a join as they did.
- **Tests.** `device.TestADeviceThatHasNeverHeldAPlanBacksOffFurther` and `storm.TestALinkThatIsNotMeasuredIsTakenToBeSlow`.
- **The rest is marked** by `device.TestAHomeKeepsItsPacingAcrossAReboot`. It shows the resends, and not full links.

## Still open

A home forgets its pacing at a reboot. It could be stored. `device.TestAHomeKeepsItsPacingAcrossAReboot` shows it, and is marked as expected to fail.
