# O910: a test of a region that was stood down is filed as played

Fixed.

- **Found by** a tester of the fix to [O520](O520-a-stopped-test-is-kept-as-played.md), on five real nodes with 100 simulated homes, at 60c9d0c4. A hand-written `played/ramp.json` let the command begin at the first sine.
- **Symptom.** `prearm disarm north` ran just after the test was ordered. It was filed with 0 W throughout, as played by homes with the whole share, and none absent, in two runs of two. After `prearm arm`, the same command skipped it. With no stand-down the log followed the signal.
- **Cause.** A home with no share still follows the signal, and reports. `countTurnout` weighs it by the larger of its share before the test and that in its reports, and `checkUndisturbed` never asks whether the region kept its share.
- **Fix.** The command looks at the region's share and product every 2 s while the test plays. If either has changed, it stops the test and files nothing.
- **Tests.** Two new cases of `virtual.TestATestThatWasNotPlayedThroughDoesNotCount`. The first was the case "played badly" of `TestATestThatWasPlayedThroughHasWhatItsHomesGave`, which demanded this bug. That case now lowers the homes' ratings, and leaves the share.
- **What failed.** We first had the batteries run down for that case. They either kept up, or were short before the test could begin.
- **Cost.** A read of the capacity every 2 s, in place of every 10. A change that is undone between two looks is missed.
- **Attacked.** On real nodes, `prearm disarm` now stops the test. A loan did not: [O1152](O1152-a-test-under-a-loan-is-filed.md).
