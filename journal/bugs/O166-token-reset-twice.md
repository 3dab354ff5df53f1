# O166: a reset of the tokens whose answer is lost is made twice

- **Status.** Open.
- **Found by** a tester of the command line, on real processes.
- **Symptom.** The first answer to `token reset` was lost, and the client sent it again. The audit log had two resets, so a token that the authority had made in between would be ended too. The token that was saved worked.
- **Cause.** The lost answer had the only copy of the new secret, so the log's first outcome is no answer to a repeat.
- **Why it stays.** By reasoning only; nothing was built. If the client did not repeat it, the operator would have to, with the same effect, and one node that swallowed the request could keep a thief's tokens alive. The second reset errs towards ending too much.
- **Test.** `apiserver.TestATokenResetThatIsSentAgainEndsNoLaterToken` is expected to fail.
