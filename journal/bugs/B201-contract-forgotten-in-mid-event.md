# A statement could be closed though the contract in its event was partly forgotten

- **Status.** Mended. It was left by the fix of [B190](B190-contract-changed-in-an-event.md).
- **Found by** a tester of that fix, by reading, and shown by a test. It was not run on real nodes.
- **Symptom.** The last entry that a restore kept was 4 s into a dip. A change of contract after it would be lost, and the score follows such changes. Yet the statement gave its contract as known, and was closed.
- **Cause.** Only the crossing, and the changes that the books knew of, were asked whether they were assumed.
- **Fix.** The moment from which the contract is only assumed counts as a change. A statement's `share_source` is `assumed` if any of its changes is.
- **Test.** `fleet.TestAnEventWhoseLaterContractIsForgottenIsClosedOnlyOnceThatIsDeclared` fails without it.
- **Cost.** Such a statement needs `prearm contract declare`, as its half hour does.
- **What failed.** Nothing else was tried.
- **Attacked.** By reading only, and its test was run again. Nothing was found.
