# The sustain time was counted from a crossing that the meter had not seen

- **Status.** Fixed by 54ff3fb7, which scores a product over bounds on frequency, and gives no pay factor to an event with a gap. The rest of this page is from before that.
- **Found by** a tester, on five real nodes with the unchanged programs, at 5a52152, in an attack on the fix of B220.
- **Symptom.** With a sustain time of 20 s and a dip of 76 s, a meter that was away for 20 s at the start gave an error of 13%, and one away for 33 s in the middle 67%. The factor was 0, and 1 with the true recording.
- **Cause.** `Chart.Sustained` counts from the chart's own crossing, and the homes from the true one.
- **Test.** `TestTheSustainTimeRunsFromACrossingThatTheMeterMissed` was expected to fail.
- **To try.** Count from the earliest moment at which the activation can have begun.
