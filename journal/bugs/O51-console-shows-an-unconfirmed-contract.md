# O51: the console showed an unconfirmed contract as current

- **Status.** Mended. Found by a tester of the operator's tools.
- **Symptom.** With no quorum, the Books page showed the node's copy of the contract, and did not say that it might be old.
- **Cause.** The page ignored `unconfirmed` in `GET /v1/contract`.
- **Fix.** It says "Not confirmed", and why.
- **Test.** `console.TestAShiftInTheControlRoom` looks for that, in a browser and on real nodes, once the quorum is lost.
- **Cost.** None.
