# B1492: a fall to just short of the trigger stops an export, as a missed dip

Fixed. The meter notes each *graze*: a finished stay within 25 mHz of the trigger. A report at a graze, in a time that was measured, is no witness of a missed dip.
A near miss from before the upgrade has no graze until its recording is imported. [More](../placing-index.md#asking-the-trace).

- **Found by** a tester of the score, on five real nodes with a live meter and no fault, once at FCR-D's trigger and once at the usual one.
- **Symptom.** Frequency stayed 6 mHz short of the trigger for 10 s. Of 100 sound homes, 47 reported it. `prearm retention export` stopped before it, and asked for a recording. Importing the true one changed nothing. A fall to 30 mHz short stopped nothing.
- **Cause.** `Server.firstMissedDip` counts every report that is in no event. It does not ask whether the meter measured that time, and saw a stay that a sound sensor may take for a dip.
- **Meanwhile.** `--abandon-until` is the way past it, but also gives up any earlier dip that was truly missed. Nothing is lost otherwise.
- **Test.** `apiserver.TestANearMissThatTheMeterSawHoldsUpNoExport` and `settlement.TestOnlyANearMissThatWasMeasuredExplainsReports`.
