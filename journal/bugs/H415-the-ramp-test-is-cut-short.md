# H415: the ramp test of dynamic FCR-D ends too soon

Open. No time yet.

- **Found by** a tester of outside equipment and rules.
- **Symptom.** `prequalify dynamic` ends it at 810 s. The tester read in the Nordic operators' test programme that the last level lasts at least 300 s, until 1,050 s.
- **Cause,** as read. `nordic.DynamicProgramme` has the wrong figure. Changing it also changes a file's name in one test, and may outlast the audit's run of the whole programme.
- **Test.** `nordic.TestTheFastRampTestIsAsLongAsTheOperatorsAsk` is expected to fail.
