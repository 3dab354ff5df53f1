# O52: a revocation that had worked was reported as refused

- **Status.** Mended. Found by a tester of the operator's tools.
- **Symptom.** The answer to `token revoke` was lost. The client asked the next node, and reported its 404, which says that nothing changed.
- **Cause.** As in [O41](O41-cancelled-block-denied.md), whose fix covered only blocks.
- **Fix.** After a try that may have taken effect, the client says that the token is not there, and that this try may have removed it.
- **Test.** `apiserver.TestARevocationWhoseAnswerWasLostIsNotCalledRefused` fails without the fix.
- **Cost.** To call every such 404 done would tell an operator who mistyped the name that a stolen token was dead.
- **Attacked.** On real nodes, with a lost answer and with three nodes paused, the message came, but the command still failed though it had worked. Since [O65](O65-change-carried-out-twice.md) the repeat gets the first try's outcome, and the command succeeds.
