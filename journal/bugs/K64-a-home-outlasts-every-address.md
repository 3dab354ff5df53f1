# K64: a home that was offline while every node was replaced never gets back

- **Status.** Open
- **Found by** a review of the code.
- **Symptom.** Cut a home off, replace all five nodes with others at new addresses, and reconnect it. It stays on its fallback until it is given a new credential.
- **Cause.** It knows only the addresses of its last directory.
- **Proposed fix.** Put a DNS name, which already works, in every credential.
- **Test.** Marked as expected to fail: `virtual.TestHomesGetBackInThoughEveryNodeThatTheyKnewIsGone`.
