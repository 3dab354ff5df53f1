# H415: the ramp test of dynamic FCR-D ends too soon

Fixed.

- **Found by** a tester of outside equipment and rules.
- **Symptom.** `prequalify dynamic` ends it at 810 s. The tester read in the Nordic operators' test programme that the last level lasts at least 300 s, until 1,050 s.
- **Cause.** `nordic.DynamicProgramme` had the wrong figure.
- **Fix.** The test lasts 1,050 s, so the programme takes four minutes more.
- **Test.** `nordic.TestTheFastRampTestIsAsLongAsTheOperatorsAsk`.
