# S11: a thief's false loan outlasted it

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** After a stolen node was replaced, the cluster's own plans came to 126% of the contract.
- **Cause.** A node kept the summary with the highest index, whoever gave it, and no true one ever passed the thief's. A borrower kept a loan that no lender knew of, and so none would recall.
- **Fix.** A node notes who gave each summary, drops those of removed nodes, and passes on only its own. At a theft each shard treats all that it has borrowed as recalled. The two copies of an account then go on from the larger total returned.
- **Test.** `apiserver.TestAStolenNodesNewsLeavesNoLoanBehind` fails with the fix taken out, for a loan from a shard and for one from nobody. Its case of a forged return is a guard.
- **Run again.** The review's test passes.
- **Cost.** True loans are given back at a theft too, and lent again. While the node is stolen its news is still believed: [S13](S13-what-a-stolen-node-leaves.md).
- **Attacked.** By reading, and by the review's test, which passes. Nothing was found.
