# O51: the console showed an unconfirmed contract as current

- **Status.** Mended. Found by a tester of the operator's tools.
- **Symptom.** With no quorum, the Books page showed the node's copy of the contract, and did not say that it might be old.
- **Cause.** The page ignored `unconfirmed` in `GET /v1/contract`.
- **Fix.** It says "Not confirmed", and why.
- **Test.** `console.TestAShiftInTheControlRoom` looks for that, in a browser and on real nodes, once the quorum is lost.
- **Cost.** None.
- **Attacked.** In a browser on real nodes, the first case now says "Not confirmed". But the overview still gave the old product and size with no mark. It now says "contract not confirmed" while the fleet group has no leader, and the same test looks for that.
  The table of availability now marks a contract that is only assumed. That was found by reading, and has no test.
