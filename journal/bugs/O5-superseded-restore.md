# O5: falling back to an earlier restore locks every home out

- **Status.** Fixed, with one step by the operator, which no fix can spare. Found by the review of 4872d94.
- **Symptom.** Two backups are restored. The later restore is run, and is then given up for the earlier one. No home is heard, and `status` blamed the network.
- **Cause.** Each restore has new node keys, in a directory whose serial is the time of the restore. Homes that have taken the later one refuse the earlier.
- **What was done.** A restored cluster that hears under half of its homes, while most of its nodes get hellos with a newer serial, now gives the critical warning `directory_superseded`.
- **Fix.** The warning gives the serial that the homes hold, and `prearm cluster call-homes` has the authority sign the running nodes above it, as a theft. A hello can lie, so a serial over a century ahead is refused.
- **Tests.** `virtual.TestARestoreThatALaterOneHasSupersededSaysSo` fails without the warning. `TestHomesComeBackToARestoreThatALaterOneHasSuperseded` was expected to fail, and now takes the operator's step.
- **Cost.** One command, and a theft's wait for old plans. A stranger who forges hellos can put a far higher serial in the warning, after which each later restore needs the command too.
- **Why no fix can spare the operator a step.** Restores A and B are both made, and B runs and arms the homes. Take two histories from there.
  In the first, the operator stops B and starts A's folders. In the second B runs on, while a stranger starts a copy of A's folders, and passes some homes' packets to that in place of B.
  Nobody uses the authority in either, and B is given no last word, since it may be dead. So those homes get the same bytes in both, from folders that are the same, whatever the protocol.
  If they ever obey A, then in the second history the stranger commands them, and B gives their shares to others (promise 5). The operator can declare the theft to B, but those homes never hear B again, so only a visit would end it (promise 9).
  A node that is stolen from the running cluster can hold homes in the same way only if it can also drop their packets, and its key is one that the operator knows to be live. To obey A would give that power to every folder that was ever restored, for good.
  So the choice is between that, and a new signature after B's. This needs no theft to have been declared, which was the gap in the [earlier proof](checker.md#proofs-that-no-fix-is-possible).
- **The attempt that failed.** After 50 unanswered sends, a home took any directory that was no older than the last theft it knew of. The expected failure then passed, and so did the client's tests of declared thefts.
  But at the 51st try a home believed the nodes of a cluster that an ordinary restore had replaced. Whoever finds such a machine and can drop a home's packets would command that home. A shortfall that is warned of, and has a remedy, is the lesser harm, so the change was dropped.
  `handshake.TestNoSilenceMakesAHomeBelieveARetiredCluster` keeps that case. This shows that one fix is unsafe, not that all are.
  *By reasoning only:* to allow just directories that the home has never held would still leave an abandoned restore's folders good for ever, and two restores that both ran could each arm the whole contract.
- **Attacked.** On real processes the warning came. `cluster replace --stolen` on the earlier restore, which signs a newer directory, also ended the shortfall, with no second restore. The warning stays for up to a minute after that, and also came after an accepted loss that undid a change of the nodes.
- **The proof, checked** by a further reader, by reading only. It holds: with no new signature, and no last word from B, a home cannot tell the operator's A from a stranger's. To let A's directory lapse unless it is used would not help, since A may be wanted at any time.
  It shows that the operator needs a step, not that the step must be a restore. No cure was seen.
- **A second attempt:** [`unseen-cluster`](../../experiments/variants/unseen-cluster.patch), which builds what was only reasoned above. After 20 unanswered sends a home takes any directory that shares no node's key with one that it has held.
  The open test passes unchanged, with all 60 homes back, and so does `TestNoSilenceMakesAHomeBelieveARetiredCluster`, which ended the first attempt.
  But a home believed the folders of an unused restore at the 22nd try, **even after it had been told of a later theft**. That breaks promise 9, so it is not in the product.
  To refuse what is older than the last theft would mend that case, but not the proof's, where nobody knows of the copy. The keys are only in memory; on disk they would grow with every node that the home has known.
- **Attacked again.** `call-homes` brought every home back on real nodes. But a cluster that had run before doubts nothing ([B1150](B1150-call-homes-doubts-nothing.md)), and the warning can be missing ([O1151](O1151-some-homes-are-locked-out-unsaid.md)).
