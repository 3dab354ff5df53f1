# A slow recovery through 49.85 Hz underpaid sound homes

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** Statements were 3 to 11% short, and homes that never released between two dips were `missing` in the second.
- **Cause.** The cap allowed 5 s for frequency to reach 49.86 Hz, where every sound sensor releases. The checker excused any cap on a home that released over a second after the event.
- **Fix.** That of [B2](B2-meter-silent-in-a-dip.md). The checker now excuses a cap only after the latest release of a sound sensor. It allows `unplaced` for an activation that ran on from an earlier event, but only if frequency was never clear between them.
- **Tests.** `virtual.TestEnergyIsSettledThoughFrequencyRestsAtTheReleaseLevel`, of which three cases failed before. `check.TestDoctoredHistories` has two histories that the new rules must fail.
- **Run again.** That test is the review's case.
- **Cost.** The trace after an event is kept until frequency is clear, and a liar may claim its rating for that time.
- **Attacked.** By test. Only 40 s of that trace were kept at first, so once the rest was thinned a cap of 191 s became 23 minutes, against promise 8. That is mended (`settlement.TestASpellIsNoLongerOnceItsTraceIsOld`).
- **Attacked again.** The second fix, in 54c747b, was only read, by another tester. That found nothing.
