# S9: a replaced thief kept homes from fetching the directory

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** With a directory of several pieces, a replaced thief kept the fleet. It restarted each home's download with a first piece of its own, or cancelled it with a welcome.
- **Cause.** A home had one download for all gateways, and a welcome changed the nonce that pieces had to bear.
- **Fix.** A home assembles each gateway's directory apart, and takes a piece that bears the nonce of its last hello to any gateway.
- **Tests.** `virtual.TestAStolenNodeCannotKeepHomesFromFetchingTheDirectory` and `TestAStolenNodesWelcomeDoesNotCancelTheDirectory` fail with the fix taken out. The JavaScript device has a test of its own.
- **Run again.** The review's two tests pass.
- **Cost.** Steps 1 and 5 of the handshake change. A home may hold the start of one directory, of up to 16 kB, for each gateway.
- **Attacked.** By reading (a download that is given up, or whose directory changes or shrinks half way), and by the review's two tests, which pass. Nothing was found.
