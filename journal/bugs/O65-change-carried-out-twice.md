# O65: a change whose answer was lost was carried out twice, or called refused

- **Status.** Mended. Found by a tester of the nodes and a tester of the clients.
- **Symptom.** On real nodes the leader's answers to one node were held up. One request to suspend undid another operator's resumption, and an enrolment that was done got a 401, as its token had since been revoked.
  When a node's answer to the client was lost, `keys rotate` made two secrets, and `--discard` destroyed them twice. The fence of [O17](O17-given-up-change-lands-later.md) changed none of that.
- **Cause.** Nothing told a repeat from a new change. A node took the answer to its second copy for the answer to the request, and the fence's 412 made it send a third.
- **Fix.** A node that has relayed more than one copy turns a refusal into a 503, and sends no more.
  The client names each change in `Prearm-Change`. For a rotation, a revocation of a token, an exclusion, a bar, a reopening, the retention period and the trusted clock, the command's id comes from that name. So the log answers a repeat with the first outcome.
  If the client is refused after a try that may have arrived, it says that this may have taken effect.
- **Tests.** `apiserver.TestARelayedChangeIsNeitherRepeatedNorCalledRefused`, `TestARotationWhoseAnswerWasLostMakesOneSecret` and `TestARefusalAfterALostAnswerSaysThatTheChangeMayBeDone` fail without the fix.
- **Run again.** On real nodes both relayed requests get a 503 and the device stays resumed, 2 times in 2. After a lost answer each rotation makes one secret, and `token revoke` succeeds.
- **Cost.** A new header. While the leader changes, a relayed request that is truly refused may first get a 503. The log remembers 2,048 outcomes, and a repeat after more than that could be taken as new: see [O165](O165-repeat-after-bulk-work.md).
- **Attacked.** On real processes, one named rotation was sent to five nodes at once, again after the leader was killed, and again after all five were. It made one secret.
  A named revocation, repeated after a failover, left a new token of that name alone. The same name on another revocation was taken as a new change. Nothing was found.

## Changes of several steps

A suspension that was sent again undid a resumption that another token had made between its two tries. A contract with no `based_on` and a cancellation did the like, and they, a drain and `resume-all` were audited twice.

- **Cause.** Their commands are worked out anew in each try, so they had no lasting id. A suspension also has a second step, in the shard, and the first try may have stopped before it.
- **Fix.** The id now comes from the name and what was asked for (`apiserver/once.go`). A refusal that only says "work it out again" is not kept under it. A declaration, a link and a replaced recording have such ids too.
  The fleet group numbers each order to suspend or resume, and remembers the number with its outcome. A repeat goes to the shard with its first number, so it is carried out only for devices that have had no later order.
  If the shard says that it was overtaken, that is a success only if the log has such a later order. A contract first asks the leader whether it is done, since its checks might by now refuse it.
- **Tests.** `apiserver.TestASuspensionThatIsSentAgainTakesEffectOnce` was the expected failure, and passes unchanged. `TestAResumptionThatIsSentAgainLiftsNoLaterSuspension`, `TestAnAmendmentThatIsSentAgainUndoesNoLaterOne` and `TestAChangeThatIsSentAgainIsAuditedOnce` fail without the fix.
  `fleet.TestAnOrderThatIsSentAgainKeepsItsPlace`, `TestAnAmendmentOfAnOldConfigMayComeAgainUnderItsID` and `shard.TestResumingAllAgainSparesOnlyLaterSuspensions` hold the cores' parts.
- **Run again.** On real processes a named suspension and a named contract were undone by another token, and then sent again to each of five nodes, and again after all five had been killed. Nothing was undone, and each was audited once.
- **A test that changed.** `TestARelayedChangeIsNeitherRepeatedNorCalledRefused` demanded a 503 for a suspension that was relayed twice. With a name it must now succeed, and still undo nothing. The old demand is kept for the same suspension with no name.
- **Cost.** A named contract or cancellation takes one more round trip to the leader, with no entry. The fleet group's outcomes, a relayed request and a shard's refusal have new fields. The shards forget the numbers at a declared theft or a new epoch, so a repeat after that gets a 503.
- **Revocations.** A device's revocation or disowning could still be audited twice. Its line now has such an id too. `apiserver.TestARevocationThatIsSentAgainIsAuditedOnce` fails without that, for both.
- **Attacked,** on real processes. Named suspensions, each undone by another token, were given all through a declared theft (74) and an accepted loss (68), and then sent again. Those from before got the 503, and those from after a 204.
  No confirmed one undid its resumption, and a new name worked. One whose first try had got a 503 in the loss took effect at its repeat. Contracts and drains were only read. The test that changed was read, and is as strict.
