# U1230: a click just after a sign-in was lost

Fixed.

- **Found by** `console.TestPeopleSignInThroughARealProvider`, once, on a busy machine.
- **Symptom.** The test chose the page of the contract as the provider sent it back. The console showed the reserve.
- **Cause,** by reading. The links can be clicked while the fonts load. `finishSignIn` then put back the address from which the sign-in began.
- **Fix.** It keeps a page that has been chosen since. It costs nothing.
- **Test.** That one, unchanged. It shows the bug only if the fonts are slow, so we have not seen it fail again without the fix.
