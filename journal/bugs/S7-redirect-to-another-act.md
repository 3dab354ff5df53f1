# S7: a stolen node redirected the authority to another act

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** Asked to revoke one device, a stolen node had the authority revoke another, drain a sound node, or end every token.
- **Cause.** The client followed any redirect, and showed the authority's certificate wherever it went.
- **Fix.** It follows one only over HTTPS, to the same method, path and query. A node's address that is more than a host and a port is refused.
- **Test.** `apiserver.TestAStolenNodeCannotRedirectTheAuthorityToAnotherAct` fails in all three cases with the fix taken out.
- **Run again.** The review's test passes.
- **Cost.** None.
- **Attacked.** By reading (a redirect that changes the method, the query or the scheme, or loops), and by the review's test, which passes. Nothing was found.
