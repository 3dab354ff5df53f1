# S13: five things that a stolen node can do

- **Status.** Open in part. Forged reports are mended, even if the thief leads the shard. The two retired identities are mended. A wrong time is mended unless the home reboots. A report that was thrown away is still lost after 42 more, and a thief still commands the fleet. The review of 4872d94 read them in the limits of `docs/security.md`. A second reader gave [verdicts](checker.md#proofs-that-no-fix-is-possible) on the first proofs; that of the wrong time is newer.
- **Found by** the review of 4872d94.
- **Attacked.** The first fixes by reading only. Then the signatures, and the authority's naming of two survivors:
  - *On real processes,* the drill for a stolen node passed. A cluster became whole after losing two disks, and after losing three: with one of those stopped, after a blackout, and with survivors that differ.
  - *By test,* Go and JavaScript each took the other's signatures for 1,000 keys, among them all zeros and all ones, and none was good for another id.
    A thief could still have the home itself sign a saved report for another dip ([S50](S50-home-signs-a-saved-report-for-another-dip.md)), and one node could name the members ([S51](S51-one-node-named-the-members.md)). A report that was dated again was paid twice ([S52](S52-redated-report-paid-twice.md)). All three are mended.
  - *By reading only:* a replayed request is stale or a copy. No restore or rotation changes the key that signs. A key in hardware that can only agree on secrets cannot sign, so its home would be armed, and none of its reports saved.
    A thief that calls parts saved and throws them away leaves a report with only its mean power. `docs/security.md` claimed too much, and is corrected.

## A wrong time misplaces saved reports

- **Cause.** A home dates its reports by any node's word. A copy with another date was taken for the same report, and dropped.
- **Fix.** On hearing of a theft, a home holds back this boot's receipts until a true node has told the time, and drops any dates that this rules out.
  A shard saves such a report again. A reader takes it once: with the first of its dates that fits an event.
- **Tests.** `device.TestAReportThatAThiefMisdatedAndThrewAwayIsDatedAgain` and `TestAReportThatAThiefMisdatedAndTheClusterSavedIsDatedAgain`, and `settlement.TestAReportWithTwoDatesIsPlacedOnceWhereItFits`, fail with the fix taken out.
- **Cost.** Receipts wait one more round trip. The snapshot keeps a date with each of a home's last 8 reports. The copy with the wrong date is [withdrawn](S52-redated-report-paid-twice.md).
- **Still open.** After a reboot the home has no clock that says how long ago the crossing was: `device.TestAReportThatAThiefMisdatedBeforeARebootIsDatedAgain` is expected to fail. A saved report before the last 8 keeps its date too.
- **Why no protocol can always date it.** Let two dips, A and B, have the same shape, and let a home have power for just one, hear only one node in that boot, and then reboot. In one world it ran through A, and a thief told it B's time.
  In the other it ran through B, and the same thief told the truth. Its disk is the same in both, and so is all that true nodes hear. A signed time does not help, since the thief is a node. So the report is misplaced in one world, or unplaced in both.
- **A second reader: it holds,** but shows only that such a report cannot be placed. It does not show that it must be misplaced. The open test is outside it, since that home also heard a true node.
- **What that does not cover.** A report whose shape fits only one dip, or a boot that also heard a true node. Two ways were worked through, and neither was built.
  Sending earlier boots' receipts with no date leaves true ones unplaced whenever two dips are alike, and a shard that has the dated copy drops it, or else two events could pay it.
  Sending the date that a contradicted fix gave helps only if the true node was heard first: otherwise it files a false date beside a true one.
- **An attempt:** [`two-witnesses`](../../experiments/variants/two-witnesses.patch). Since a reboot leaves no way to date a report again, this refuses the lie when it is told. An era's clock does not jump, so a home keeps its time until two gateways agree on another, and asks a third at once.
  **The open test passes unchanged.** Whether the date is true depends on whom the home heard before the dip:

  | heard, in turn | the product | the variant | if it also disputes a new era |
  |---|---|---|---|
  | a true node, the thief | wrong | true | true |
  | the thief, a true node, then nobody | true | **wrong** | **wrong** |
  | the thief, two true nodes | true | true | true |
  | only the thief | wrong | wrong | wrong |
  | a true node, the thief with a made-up era | wrong | wrong | true |
  | the thief with a made-up era, a true node | true | true | **wrong** |

  The first version also defended a poor or old fix, and a property test found a report that stayed unsaved. The last column fails 20 seeds of `FuzzNoReplyWedgesADevice`, and `TestAnUnsavedReportIsDatedAgainInANewEra`.
  `TestAReportThatIsDatedAgainIsWithdrawnFromItsWrongDate` panics, since its lie is not believed, and was left out of these runs.
- **Why that lost.** The thief picks the era, so it evades the rule at no cost, while a case that is right today turns wrong. To take the mark off would claim a cure that is none. The next thing to try is to send a disputed report with no date.

## Forged reports stayed in the books

- **Cause.** A report was sealed only by the traffic key, which every node can work out. The cluster could not drop one that its home did not send again, since the home might have lost its disk.
- **Fix.** A home signs each request that carries a report or a part, with the key that it was enrolled with (XEdDSA, `handshake/signature.go`), so enrolment is unchanged. The shard's leader checks that before it proposes,
  since the gateway may be the thief. It serves a request that fails as if it had no reports. Signatures are not stored, so logs, archives and quotas are as they were. The JavaScript device signs too.
  Earlier fixes remain: a forged report takes no true one's place ([S5](S5-forged-numbers-hide-true-reports.md)), and a theft renews each home's quota.
- **Tests.** `apiserver.TestAForgedReportIsInNoStatementOnceTheTheftIsKnown` was expected to fail, and passes. `handshake.TestOnlyADevicesOwnSignatureOfThatRequestIsGood` tries wrong keys and every damaged byte.
- **Cost.** It is large. A request with a report is 66 bytes longer, and takes about 45 µs to sign and 55 µs to check, which about doubles a node's work in a storm. With 48,000 homes and one core a node, on a busy machine,
  the wait's p99 went from 0.78 and 0.72 s to 2.70 and 2.32 s, and a node's time for each device from 132 and 120 µs to 253 and 225. With 144,000 it went from 2.8 s to 12.8 s, in one run each, with every promise kept. At full size [`storm-kill` went from 1.0 to 3.2 s, and `storm-field` from 3.3 to 9.6 s](../earlier-benchmarks.md#what-the-bug-fixes-cost). Checking signatures in batches would win some back.
- **Beyond it.** A thief that leads a shard can put what it likes in the log, as can any node that [lies inside Raft](../../docs/security.md#limits).
  Only the leader checks, and a stolen node that goes on running will lead some shards, so the fix stops only a thief that keeps out of Raft.
- **Fixed for a leader too.** It was thought that every replica would have to check every signature. Instead each demands [two nodes' vouchers](../proof-of-reports.md) for an entry, and those nodes check a hash, so the cost above is gone as well.
  `shardserver.TestAStolenLeaderCannotForgeAReport` was expected to fail, and passes. Its thief keeps every rule of Raft, and tries ten kinds of false entry. A leader that lies in other ways could still corrupt its shard.

## A report that was thrown away is lost after 42 more

- **Still open.** `device.TestEveryReportThatAThiefThrewAwayIsSentAgain` is expected to fail.
- **What failed.** With ten times the room for receipts the state outgrows its page of flash, which is written at each renewal, and the 421st report is lost in the same way.
- **Why no size will do.** A home that hears only the thief cannot tell it from a true node. It must at last drop something, and the thief was the only other holder.
- **A second reader: that holds,** but only for some limit, and not for 42. It was also said that a second node's word under the traffic key cannot help. That is true only of a thief who sees the request, since a reply is good for no other.
- **What was built, and withdrawn.** In Go's `device` alone, against a real shard. A receipt that is pushed out goes to a second list of up to 1,024, and is sent again until two gateways have called it saved, each in answer to a request that went to no other.
  The open test passed. Of 200 reports that a thief at one address threw away, all were saved after the theft, once each. A home that met 100 dips in turn had each stored once, and kept to its page of flash.
  1. The first version sent the list once the home was idle. A backlog was then stored again beyond the 50 that a shard remembers: 1,649 for 1,000 after four hours. Honest homes broke their bounds, and two tests of backlogs failed.
  2. The second sent each eight to two gateways before going on. Backlogs of 100 and 1,000 were then stored once, and of the package's tests only the one that demands exactly 42 failed.
     But an honest home that reached only one gateway for ten minutes had 166 stored for 100, and broke its bound on active time. And 158 of 200 were still lost to a thief that answered for every gateway.
- **Why it was withdrawn.** It made suspects of honest homes after an ordinary fault. And it tells gateways apart by their places in a list that a thief can reorder, which was not played.
- **What is left to try.** The second version, with a request that only asks whether reports are held, and a reply that names its node. A shard would have to look in its archive for those beyond the last 50. Against a thief on the home's line, the node must sign that reply.

## Two retired identities forge a fleet config

- **Cause.** A node with an empty disk does not know who has been removed, and took the first config that two peers offered.
- **Fix.** It takes only one that three offer. After the loss of three disks only two are left, and they look just like two retired nodes. So the authority's decision to accept
  the loss names the members, and an empty node then takes what two of those offer. It needs no fleet config to know the authority. [No one node](S51-one-node-named-the-members.md) chooses the names.
- **Tests.** `node.TestTwoRetiredIdentitiesGiveNoFleetConfigToAnEmptyNodeThatIsAlone` was expected to fail, and passes. `TestAfterALossAnEmptyNodeBelievesOnlyTwoThatTheAuthorityNames`
  and `virtual.TestWithThreeDisksGoneTheClusterWaitsUntilTheLossIsAccepted` are guards. Three tests that had two peers fill an empty node, or a lone offer taken without an error, now have three peers, or the error.
- **Cost.** With only two peers, an empty node opens no seat until the loss is accepted, which its groups needed anyway. The others' seats meanwhile say that it has not answered, so `status` warns of the `empty_disk`.
- **What failed.** The first fix waited for three for only 3 s. Always demanding three, with no word from the authority, left no way on after the loss of three disks.
- **A bug that the fix caused.** A caller of the HTTP API who left `members` out could no longer accept a loss, so the promise check's `givenup` trial stalled. Such a decision now lets any two peers fill an empty node.
  The command line and the Go client always name the members. `TestADecisionThatLeavesOutTheMembersLetsAnyTwoFillAnEmptyNode` has both cases. That leaves the bug open for such a caller: `TestTwoRetiredIdentitiesGiveNoFleetConfigAfterADecisionThatNamesNoMembers` is expected to fail.
- **Attacked,** by reading only, after that change. The command line and the Go client are as safe as before: an empty list is sent as one, and lets nobody in.
  But a decision whose `members` is left out, or null, opens this bug again for up to 4 s: two retired identities can then give an empty node a false fleet config, and the caller is told of success.
- **Closed.** An empty node refuses a decision that names no members, with a 422 that says what to send. `TestADecisionThatNamesNoMembersFillsNoEmptyNode` shows it. A script that accepts a loss must name them.
- **Beyond it.** Three retired identities are three stolen nodes, which the [threat model](../../docs/security.md#limits) does not withstand.

## Until it is replaced, it commands the fleet

- **Still open.** `virtual.TestTheFleetKeepsToItsContractWhileANodeIsStolen` is expected to fail, with plans at each home's rating and with plans of no watts.
- **Why it cannot be prevented here.** A home takes its plan from one node's reply, and every node has the secrets to make one. A true cluster may grant any one home its whole rating, or nothing, so the home must accept either.
  What is wrong is only the sum, which no home sees. So no rule in the home can refuse the thief's plans and take the true ones, and no true node is on the path. It would take grants that a majority of the nodes sign.
- **A second reader: it holds** while one node's reply is a grant. It does not show that no fix is possible, and grants that a majority sign were not tried.
- **The nearest attempt:** [endorsed replies](../endorsements.md) pass both cases unchanged, and also keep a thief from losing or misdating reports, unless it leads the shard. They make a long storm too slow, so they are not in the product.
- **An attempt:** [`second-opinion`](../../experiments/variants/second-opinion.patch). A home that is granted a plan resends its request to another gateway, and takes the plan only once two have given the same. It needs no new message and no signature.
  **Both cases of the open test pass unchanged.** The cost, with 1,000 homes in virtual time, which charges nothing for CPU, and three seeds:

  | | the product | the variant |
  |---|---|---|
  | packets that a home sends in a storm | 2.0 | 3.0 |
  | the wait's p50, ms | 151, 153, 150 | 196, 204, 191 |
  | its p99, ms | 186, 186, 181 | 227, 219, 220 |
  | `TestFaultSchedules/1`, `TestRebootSchedules/1` | pass | pass |
  | `TestHarshSchedules/1`, three runs | pass | 1 to 9 breaches of `envelope`: silent for about 5 s, where 4 are allowed. Not traced |

  By reading, each renewal also takes two exchanges. At least 15 tests of `device` fail, whose rig answers once.
- **Why that lost.** A reply does not say which node made it, so the home goes by its source. The same reply, given twice as from two gateways, was taken (`TestAThiefCannotSecondItsOwnGrant`, in the patch). The open test's thief forges no address, but a real one may.
- **What is left to try.** The same, with each reply tagged by the [pair key](../pair-keys.md) of its node. That changes the protocol, and keeps the cost above unless one reply carries both tags.
