# B872: a shallow dip with no date was put 4 s early, and earned nothing

Fixed.

- **Found by** a tester of [B8](B8-dip-with-a-refused-date.md)'s fix, on real processes.
- **Symptom.** A refused dip fell to 49.78 Hz, and recovered over 20 s. Its event was 4.3 s early, with a pay factor of 0, in two runs of two. A square dip to 49.6 Hz was dated to 0.04 s.
- **Cause.** The homes' crossings were set against the middle of the time in which a sound sensor may cross. In a shallow dip that is most of the dip.
- **Fix.** They are set against the recording's own crossing.
- **Test.** `settlement.TestAShallowDipIsDatedByItsCrossing` failed before.
- **Cost.** If the meter reads higher or lower than most homes do, a slow dip is still moved by the time that frequency takes to fall by that much.
