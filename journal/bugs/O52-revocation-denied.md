# O52: a revocation that had worked was reported as refused

- **Status.** Mended. Found by a tester of the operator's tools.
- **Symptom.** The answer to `token revoke` was lost. The client asked the next node, and reported its 404, which says that nothing changed.
- **Cause.** As in [O41](O41-cancelled-block-denied.md), whose fix covered only blocks.
- **Fix.** After a try that may have taken effect, the client says that the token is not there, and that this try may have removed it.
- **Test.** `apiserver.TestARevocationWhoseAnswerWasLostIsNotCalledRefused` fails without the fix.
- **Cost.** The command still fails. To call it done would tell an operator who mistyped the name that a stolen token was dead.
