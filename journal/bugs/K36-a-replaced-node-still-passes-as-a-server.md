# K36: a stolen node's certificate still passes as an API server once it is replaced

Open. No time yet.

- **Found by** reading the threat model.
- **Symptom.** A client whose profile has that address sends its token there.
- **Cause,** as read. Clients know of no revoked certificates.
- **Test.** `apiserver.TestAStolenNodeIsSentNoTokenOnceItIsReplaced` is expected to fail.
