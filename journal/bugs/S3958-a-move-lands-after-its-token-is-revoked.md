# S3958: a move lands after its token's revocation is confirmed

- **Status.** Open
- **Found by** a tester of the API, on real nodes of 0.3.0, twice.
- **Symptom.** Move a home, and at once revoke the token that did so. The home changes region 2 to 3 s after the revocation is confirmed. `customer undo` does take it back.
- **Cause.** `endTokens` waits only for orders, and a move has none in the token's name.
- **Proposed fix.** Wait for the token's moves too.
- **Test.** Marked as expected to fail: `apiserver.TestNoMoveOfATokenIsUnderWayOnceItIsRevoked`.
