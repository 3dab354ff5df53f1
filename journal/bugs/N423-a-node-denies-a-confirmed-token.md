# N423: a node that lacks the newest fleet config denies a confirmed token

Fixed.

- **Found by** a tester of nodes and disks.
- **Symptom.** A token that was made while a node was paused got 401 from it as it resumed, 20 times of 20. So it did all through a stall of its disk.
- **Cause.** Knowing of a leader was taken for having the newest config, so `authorize` gave 401.
- **Fix.** A token is refused only after the leader has borne out the node's config. With no such word in a second, the answer is 503.
- **Cost.** A 401 takes a commit. In a flood, strangers who come in the same 50 ms share one question, so that they cannot fill the log: `TestAFloodOfBadTokensAddsLittleToTheLog`.
- **What failed.** Having every stranger wait for the 50 ms. The drill for a stolen token then ran late.
- **Test.** `apiserver.TestANodeThatLacksTheNewestConfigDoesNotDenyAConfirmedToken` fails without the fix.
- **Attacked.** With pauses, on real processes. Each of seven nodes missed a new token, a revocation and a new region, and was asked as it resumed. In 27 rounds none denied the token or the region, or served the revoked token on a route that needs a quorum.
