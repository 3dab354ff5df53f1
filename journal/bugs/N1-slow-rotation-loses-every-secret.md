# N1: a rotation on a slow disk destroyed every secret

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** With syncs of 0.55 to 1.4 s on the fleet group's leader, one rotation left no node with any secret, so no home was heard.
- **Cause.** The leader kept a new secret only if the fleet config named it within a second of the commit. On a slow disk that config came later. The leader then made another, and each pushed an older one out.
- **Fix.** The leader keeps the secret that it has proposed until a fleet config shows whether it was taken, and proposes the same one if it must try again (`node/secrets.go`).
- **Test.** `virtual.TestARotationOnSlowDisksLapsesNobody` fails without the fix, at 0.55 s and at 1 s.
- **Run again.** Five real nodes, with 0.6 s added to each of the leader's syncs: before, the epoch ran to 13 and no node held a secret. Now it goes to 2, and all five hold both. The review's tests pass too.
- **Cost.** None found. The proposed secret is only in memory, so if its maker dies first the next leader makes another, as before.
- **Attacked.** Five real nodes rotated with syncs of 0.9 s on the followers and 1.4 s on all, and with the maker killed as it saved the secret (0.6 s on it, and 0.8 s on all). The old secret always stayed, and the rest agreed on a new one. At 1.4 s the rotation answers 503, and then happens. The review's script passes.
