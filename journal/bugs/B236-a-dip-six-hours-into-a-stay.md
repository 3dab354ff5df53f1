# A dip over six hours into a stay was not scored

- **Status.** Fixed by 54ff3fb7, which scores a product over bounds on frequency, and gives no pay factor to an event with a gap. The rest of this page is from before that.
- **Found by** a tester, on five real nodes with the unchanged programs, at 5a52152.
- **Symptom.** No home was enrolled. A recording rested at 49.84 Hz for 7 hours and dipped, and the factor was 1. After 5 hours it was 0.
- **Cause.** `longestSeries` counts from the stay's start, and `score` takes no ticks for no error.
- **Test.** `TestADipHoursIntoAStayIsScored` was expected to fail.
- **To try.** Begin a long series shortly before the crossing, and list what is cut off as unmeasured.
