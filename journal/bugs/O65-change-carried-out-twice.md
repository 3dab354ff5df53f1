# O65: a change whose answer was lost was carried out twice, or called refused

- **Status.** Mended for what a node relays, and for changes that are one command. Open if a client sends a suspension, a contract or a drain again. Found by a tester of the nodes and a tester of the clients.
- **Symptom.** On real nodes the leader's answers to one node were held up. One request to suspend undid another operator's resumption, and an enrolment that was done got a 401, as its token had since been revoked.
  When a node's answer to the client was lost, `keys rotate` made two secrets, and `--discard` destroyed them twice. The fence of [O17](O17-given-up-change-lands-later.md) changed none of that.
- **Cause.** Nothing told a repeat from a new change. A node took the answer to its second copy for the answer to the request, and the fence's 412 made it send a third.
- **Fix.** A node that has relayed more than one copy turns a refusal into a 503, and sends no more.
  The client names each change in `Prearm-Change`. For a rotation, a revocation of a token, an exclusion, a bar, a reopening, the retention period and the trusted clock, the command's id comes from that name. So the log answers a repeat with the first outcome.
  If the client is refused after a try that may have arrived, it says that this may have taken effect.
- **Tests.** `apiserver.TestARelayedChangeIsNeitherRepeatedNorCalledRefused`, `TestARotationWhoseAnswerWasLostMakesOneSecret` and `TestARefusalAfterALostAnswerSaysThatTheChangeMayBeDone` fail without the fix.
- **Run again.** On real nodes both relayed requests get a 503 and the device stays resumed, 2 times in 2. After a lost answer each rotation makes one secret, and `token revoke` succeeds.
- **Cost.** A new header. While the leader changes, a relayed request that is truly refused may first get a 503. The log remembers 2,048 outcomes, and a repeat after more than that is taken as new.
- **Still open.** A client that sends a suspension again undoes a resumption that another token made between its two tries. `TestASuspensionThatIsSentAgainTakesEffectOnce` is expected to fail.
  A contract, a drain and `resume-all` are audited twice. These take several steps, and the first try may have stopped after any. A shard would have to remember the change's name too. That was not tried.
- **Attacked.** On real processes, one named rotation was sent to five nodes at once, again after the leader was killed, and again after all five were. It made one secret.
  A named revocation, repeated after a failover, left a new token of that name alone. The same name on another revocation was taken as a new change. Nothing was found.
