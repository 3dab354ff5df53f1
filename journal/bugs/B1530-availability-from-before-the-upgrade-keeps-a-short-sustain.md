# B1530: availability from before the upgrade keeps time that was armed for a short sustain time

Fixed together with B1348, so it was in no release.

- **Found by** a tester of [B1348](B1348-a-short-sustain-is-paid-as-the-declared-one.md)'s fix, on five real nodes, in each of five runs. It is what that fix leaves, and breaks promise 36.
- **Symptom.** On 01cbffce the sustain time was 5 minutes for a while, 15 were declared, and the half hour was read. After the upgrade, `pay` rightly fell from 430 Wh held to 216.
  `availability` kept its 861 W, which is 430 Wh, in revision 1. A declaration after the upgrade did the same, if it came before the half hour was next read.
  Read first and then declared, it fell to 431 W in revision 2.
- **Cause.** The previous format set `Basis.Until` only for time under `droop`. So `mayHaveCountedOtherwise` finds no cause, and `followedBy` keeps the higher figure. It also takes the new basis, so no later read corrects it.
- **Fix.** A basis with no `Until` is taken to have counted its whole half hour. That needs no conversion at the upgrade.
- **Test.** `armed.TestAnOldHalfHourFallsOnceALongerSustainTimeIsDeclared`.
