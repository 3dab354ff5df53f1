# S13: five things that a stolen node can do

- **Status.** Open in part. Forged reports and the two retired identities are mended. A wrong time is mended unless the home reboots. A report that was thrown away is still lost after 42 more, and a thief still commands the fleet. The review of 4872d94 read them in the limits of `docs/security.md`. A second reader gave [verdicts](checker.md#proofs-that-no-fix-is-possible) on the first proofs; that of the wrong time is newer.
- **Found by** the review of 4872d94.
- **Attacked.** The first fixes by reading only. The signatures, and the authority's naming of two survivors, not yet.

## A wrong time misplaces saved reports

- **Cause.** A home dates its reports by any node's word. A copy with another date was taken for the same report, and dropped.
- **Fix.** On hearing of a theft, a home holds back this boot's receipts until a true node has told the time, and drops any dates that this rules out.
  A shard saves such a report again. A reader takes it once: with the first of its dates that fits an event.
- **Tests.** `device.TestAReportThatAThiefMisdatedAndThrewAwayIsDatedAgain` and `TestAReportThatAThiefMisdatedAndTheClusterSavedIsDatedAgain`, and `settlement.TestAReportWithTwoDatesIsPlacedOnceWhereItFits`, fail with the fix taken out.
- **Cost.** Receipts wait one more round trip. The snapshot keeps a date with each of a home's last 8 reports. A wrong date far from the true one stays listed as a stray, or stays in another event if it hit one.
- **Still open.** After a reboot the home has no clock that says how long ago the crossing was: `device.TestAReportThatAThiefMisdatedBeforeARebootIsDatedAgain` is expected to fail. A saved report before the last 8 keeps its date too.
- **Why no protocol can always date it.** Let two dips, A and B, have the same shape, and let a home have power for just one, hear only one node in that boot, and then reboot. In one world it ran through A, and a thief told it B's time.
  In the other it ran through B, and the same thief told the truth. Its disk is the same in both, and so is all that true nodes hear. A signed time does not help, since the thief is a node. So the report is misplaced in one world, or unplaced in both.
- **What that does not cover.** A report whose shape fits only one dip, or a boot that also heard a true node. Two ways were worked through, and neither was built.
  Sending earlier boots' receipts with no date leaves true ones unplaced whenever two dips are alike, and a shard that has the dated copy drops it, or else two events could pay it.
  Sending the date that a contradicted fix gave helps only if the true node was heard first: otherwise it files a false date beside a true one.

## Forged reports stayed in the books

- **Cause.** A report was sealed only by the traffic key, which every node can work out. The cluster could not drop one that its home did not send again, since the home might have lost its disk.
- **Fix.** A home signs each request that carries a report or a part, with the key that it was enrolled with (XEdDSA, `handshake/signature.go`), so enrolment is unchanged. The shard's leader checks that before it proposes,
  since the gateway may be the thief. It serves a request that fails as if it had no reports. Signatures are not stored, so logs, archives and quotas are as they were. The JavaScript device signs too.
  Earlier fixes remain: a forged report takes no true one's place ([S5](S5-forged-numbers-hide-true-reports.md)), and a theft renews each home's quota.
- **Tests.** `apiserver.TestAForgedReportIsInNoStatementOnceTheTheftIsKnown` was expected to fail, and passes. `handshake.TestOnlyADevicesOwnSignatureOfThatRequestIsGood` tries wrong keys and every damaged byte.
- **Cost.** It is large. A request with a report is 66 bytes longer, and takes about 45 µs to sign and 55 µs to check, which about doubles a node's work in a storm. With 48,000 homes and one core a node, on a busy machine,
  the wait's p99 went from 0.78 and 0.72 s to 2.70 and 2.32 s, and a node's time for each device from 132 and 120 µs to 253 and 225. With 144,000 it went from 2.8 s to 12.8 s, in one run each, with every promise kept. The full size was not run. Checking signatures in batches would win some back.
- **Beyond it.** A thief that leads a shard can put what it likes in the log, as can any node that [lies inside Raft](../../docs/security.md#limits).

## A report that was thrown away is lost after 42 more

- **Still open.** `device.TestEveryReportThatAThiefThrewAwayIsSentAgain` is expected to fail.
- **What failed.** With ten times the room for receipts the state outgrows its page of flash, which is written at each renewal, and the 421st report is lost in the same way.
- **Why no size will do.** A home that hears only the thief cannot tell it from a true node. It must at last drop something, and the thief was the only other holder. A second node's word under the traffic key does not help, since the thief has the secrets to speak as any.
- **What is left to try.** A home could keep a report until two nodes had each said that it was saved. That would raise 42 to 1,024, and not end the loss. It was worked through, and not built.
  A home that brings back a long backlog would have to send it all again, beyond the 50 reports that a shard remembers. Those would be stored twice, and would make an honest home break its bound on active time.
  So the second node must vouch for a count of reports without being sent them, which needs a new signed message, and a count that gaps and merged reports do not spoil.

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
