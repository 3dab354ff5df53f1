# A safeguard's test passed without it

- **Status.** Mended. The fault was a test's.
- **Found by** playing the tests at the audit's depth, at 81c62931.
- **Symptom.** `TestEachSafeguardIsNeeded` failed: with "giving way to a better placed leader" taken out, its test passed, in 30 plays of 30.
- **Cause,** by reading. A leader with a broken link now makes way too, a little later, and that meets the test's demand.
- **Fix and test.** That test is unchanged. `multiraft.TestALeaderThatMustWaitForASlowDiskStandsAsideForThatReason` is added: it passed 200 plays, and failed 30 of 30 without the safeguard.
- **Cost.** None.
