# O910: a test of a region that was stood down is filed as played

Open.

- **Found by** a tester of the fix to [O520](O520-a-stopped-test-is-kept-as-played.md), on five real nodes with 100 simulated homes, at 60c9d0c4. A hand-written `played/ramp.json` let the command begin at the first sine.
- **Symptom.** `prearm disarm north` ran just after the test was ordered. It was filed with 0 W throughout, as played by homes with the whole share, and none absent, in two runs of two. After `prearm arm`, the same command skipped it. With no stand-down the log followed the signal.
- **Cause.** A home with no share still follows the signal, and reports. `countTurnout` weighs it by the larger of its share before the test and that in its reports, and `checkUndisturbed` never asks whether the region kept its share.
- **Not tried.** Refusing a test if the region's share or product changed while it played. The case "played badly" of `virtual.TestATestThatWasPlayedThroughHasWhatItsHomesGave` cuts the share to a tenth and demands that the test counts, so it would need homes that truly answer badly.
- **Way round.** Delete that test's file under `played/`, and run the command again.
- **Test.** None yet.
