# A declared sale was scored by the sustain time of the backup

- **Status.** Fixed by 8b383a9c: a declaration gives the sustain time. The rest of this page is from before that.
- **Found by** a tester, on five real nodes with the unchanged programs, at 5a52152, in one run and one control.
- **Symptom.** The backup had 5 minutes, and the contract was then set to 20 s. A dip of 41 s had a factor of 1. After a restore and a declaration it had 0, and closed.
- **Cause.** `Books.Case` takes the sustain time that stood at the crossing, and a declaration names none.
- **Test.** `TestADeclaredSaleIsNotScoredByAForgottenSustainTime` was expected to fail.
- **To try.** Let a declaration name the sustain time.
