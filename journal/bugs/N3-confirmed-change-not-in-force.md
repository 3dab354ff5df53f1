# N3: a confirmed change was not in force

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** A revoked token still logged in: after 1 to 2% of bursts of changes with a node down, and whenever under three seats could apply entries. `PUT contract` could answer with the old contract.
- **Cause.** A change was confirmed once it was committed, after at most a second's wait for the node's own config. And a node remembered only each peer's last two offers, so in a burst three offers of one config might never meet.
- **Fix.** A change is confirmed, or refused, only once the node that was asked and two others hold the resulting config (`node/inforce.go`). Other nodes within reach get a second to take it too. Otherwise the answer is a 503.
  Eight signatures are remembered for each peer, one holder's proof is enough ([N2](N2-different-configs-never-recover.md)), and each peer is sent its offers apart, so that one which hangs holds up no other.
- **Tests.** These fail without the fix: `node.TestAConfirmedChangeOfTheFleetConfigComesIntoForce` and `TestOffersOfOtherConfigsDoNotPushOutASignature`, `virtual.TestARevocationIsConfirmedOnlyIfItIsInForce`, and `apiserver.TestAConfirmedContractIsInItsOwnAnswer`.
  `virtual.TestTheContractCanBeChangedOnSlowDisks` is a guard.
- **Run again.** The review's three tests pass.
- **Cost.** A change waits for two more syncs on three nodes, for up to 10 s, and a second more if a node within reach lags. One that gets a 503 may still come into force later.
  A node that is cut off honours a token that was revoked meanwhile, for reading, as [the API](../../docs/api.md) has always said.
- **Attacked.** On real nodes, for 70 s of kills, pauses and wiped disks, 795 revocations were each tried at all five nodes at once. None honoured the token, and no new token was refused.
