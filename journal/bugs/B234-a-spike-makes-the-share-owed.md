# One wild sample in a recording made the static share owed

- **Status.** Fixed by 54ff3fb7, which scores a product over bounds on frequency, and gives no pay factor to an event with a gap. The rest of this page is from before that.
- **Found by** a tester, on five real nodes with the unchanged programs, at 5a52152.
- **Symptom.** Frequency rested at 49.83 Hz for 10 s and dipped. With one sample of 49.7 Hz in the rest, the error was 100% in both runs. Without it, 3.0%.
- **Cause.** `Series.Chart` works out what is owed from the raw trace. Only events are made from the tamed one.
- **Test.** `TestASpikeInARecordingMakesNothingOwed` was expected to fail.
- **To try.** Work out what is owed from the tamed trace.
