# K36: a stolen node's certificate still passes as an API server once it is replaced

Open.

- **Found by** reading the threat model.
- **Symptom.** A client whose profile has that address sends its token there.
- **Cause,** as read. Clients know of no revoked certificates.
- **Why the client alone cannot fix it,** by reading. A command starts from its profile, which may be older than the replacement. No route tells who the members are without a token, so it must send that to some node before it can learn of the theft. A fix needs a list of members that the authority has signed, and that any node gives to a stranger. None was built.
- **Test.** `apiserver.TestAStolenNodeIsSentNoTokenOnceItIsReplaced` is expected to fail.
