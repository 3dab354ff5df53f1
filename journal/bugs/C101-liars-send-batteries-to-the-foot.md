# Liars send more than their ratings to the foot of the droop line

- **Status.** **Open.** No fix has been tried. The fix of [C73](C73-plans-at-the-foot-count-in-full.md) caused it, and that bug was worse: it reported power that was not there.
- **Found by** the controls that were played for [C100](C100-checker-counted-waiting-batteries.md).
- **Symptom.** 1,000 batteries turn to droop as a dip begins, with a lease of 12 s. With no liars they are reported at 59 to 66% of their share at the least, in six runs.
  With liars rated at 6.3% of it they are reported at 41 to 49%, in six runs of three strategies. Promise 8 allows the liars their ratings. The report is whole again when the loads are back.
- **Cause,** by reading. While static loads are off, promise 5 is tight at the one level where their peak meets the line. A watt of room at level 10 is three watts of line.
  So a home that changes that room by its rating, by claiming a response or by giving none, moves several ratings of batteries between the line and the foot, where they are not reported.
  A liar can do either just as an honest home does. Any report that is a straight line through that level has the same lever.
- **Test.** `virtual.TestLiarsSendNoMoreThanTheirRatingsToTheFoot` is expected to fail.
