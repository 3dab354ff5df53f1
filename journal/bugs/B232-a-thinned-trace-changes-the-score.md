# Thinning a long stay changed its score

- **Status.** Fixed by 3ea0adb8, which drops no sample that a score or an event needs. The rest of this page is from before that.
- **Found by** a tester, on five real nodes with the unchanged programs, at 5a52152, with no fault.
- **Symptom.** Frequency stayed at 49.83 Hz for 30 minutes, and dipped. Settled at once, the error was 1.6%. Ten minutes later that revision could not be closed, and the next had 11.5% and a factor of 0. After a stay of 30 s both had a factor of 1.
- **Cause.** `Meter.appendThinned` keeps one sample in `coarseGrain`, and the score draws straight lines between them (B230).
- **Test.** `TestADipLateInALongStayKeepsItsScore` was expected to fail.
- **To try.** Keep the fine grain wherever frequency is under the trigger, within the bound on a stay.
