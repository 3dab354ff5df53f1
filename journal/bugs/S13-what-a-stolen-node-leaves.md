# S13: five things that a stolen node can do

- **Status.** Three are mended in part, and two cannot be without a change of the protocol that was not tried. The review of 4872d94 read them in the limits of `docs/security.md`. The proofs below have a second reader's [verdicts](checker.md#proofs-that-no-fix-is-possible).
- **Found by** the review of 4872d94.
- **Attacked.** By reading only.

## A wrong time misplaces saved reports

- **Cause.** A home dates its reports by any node's word. A copy with another date was taken for the same report, and dropped.
- **Fix.** On hearing of a theft, a home holds back this boot's receipts until a true node has told the time, and drops any dates that this rules out.
  A shard saves such a report again. A reader takes it once: with the first of its dates that fits an event.
- **Tests.** `device.TestAReportThatAThiefMisdatedAndThrewAwayIsDatedAgain` and `TestAReportThatAThiefMisdatedAndTheClusterSavedIsDatedAgain`, and `settlement.TestAReportWithTwoDatesIsPlacedOnceWhereItFits`, fail with the fix taken out.
- **Cost.** Receipts wait one more round trip. The snapshot keeps a date with each of a home's last 8 reports. A wrong date far from the true one stays listed as a stray, or stays in another event if it hit one.
- **Still open.** After a reboot the home has no clock that says how long ago the crossing was: `device.TestAReportThatAThiefMisdatedBeforeARebootIsDatedAgain` is expected to fail. A saved report before the last 8 keeps its date too.

## Forged reports stay in the books

- **Fix.** They no longer take a true report's place ([S5](S5-forged-numbers-hide-true-reports.md)). And a theft renews each home's quota and active time, which the thief may have used up:
  `shard.TestAThiefUsesUpNoHomesAllowanceBeyondTheTheft` fails with that taken out.
- **Still open.** `apiserver.TestAForgedReportIsInNoStatementOnceTheTheftIsKnown` is expected to fail.
- **Why the cluster cannot drop them.** In one world the thief forges a report, under the home's traffic key. In another the home sends the same bytes, is told that they are saved, and then loses its disk. The cluster hears the same in both, and in the second must keep the report (promise 4).
- **What is left to try.** Homes could sign their reports, with a key that no node has. That needs a new key at enrolment, and 64 bytes more in each report. It was not tried.

## A report that was thrown away is lost after 42 more

- **Still open.** `device.TestEveryReportThatAThiefThrewAwayIsSentAgain` is expected to fail.
- **What failed.** With ten times the room for receipts the state outgrows its page of flash, which is written at each renewal, and the 421st report is lost in the same way.
- **Why no size will do.** A home that hears only the thief cannot tell it from a true node. It must at last drop something, and the thief was the only other holder. A second node's word under the traffic key does not help, since the thief has the secrets to speak as any.
- **What is left to try.** Each node has a signing key that no other has. A home could keep a report in its backlog until two nodes had signed for it. That would raise 42 to 1,024, beyond which reports are merged.

## Two retired identities forge a fleet config

- **Cause.** A node with an empty disk does not know who has been removed, and took the first config that two peers offered.
- **Fix.** It takes only one that three offer. After the loss of three disks only two are left, and they look just like two retired nodes. So the authority's decision to accept
  the loss names the members, and an empty node then takes what two of those offer. It needs no fleet config to know the authority.
- **Tests.** `node.TestTwoRetiredIdentitiesGiveNoFleetConfigToAnEmptyNodeThatIsAlone` was expected to fail, and passes. `TestAfterALossAnEmptyNodeBelievesOnlyTwoThatTheAuthorityNames`
  and `virtual.TestWithThreeDisksGoneTheClusterWaitsUntilTheLossIsAccepted` are guards. Three tests that had two peers fill an empty node, or a lone offer taken without an error, now have three peers, or the error.
- **Cost.** With only two peers, an empty node opens no seat until the loss is accepted, which its groups needed anyway. The others' seats meanwhile say that it has not answered, so `status` warns of the `empty_disk`.
- **What failed.** The first fix waited for three for only 3 s. Always demanding three, with no word from the authority, left no way on after the loss of three disks.
- **Beyond it.** Three retired identities are three stolen nodes, which the [threat model](../../docs/security.md#limits) does not withstand.

## Until it is replaced, it commands the fleet

- **Still open.** `virtual.TestTheFleetKeepsToItsContractWhileANodeIsStolen` is expected to fail, with plans at each home's rating and with plans of no watts.
- **Why it cannot be prevented here.** A home takes its plan from one node's reply, and every node has the secrets to make one. A true cluster may grant any one home its whole rating, or nothing, so the home must accept either.
  What is wrong is only the sum, which no home sees. So no rule in the home can refuse the thief's plans and take the true ones, and no true node is on the path. It would take grants that a majority of the nodes sign.
