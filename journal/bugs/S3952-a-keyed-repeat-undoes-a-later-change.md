# S3952: a keyed repeat can undo a later change

- **Status.** Open
- **Found by** a tester of the API, on real nodes of 0.3.0, twice.
- **Symptom.** With a `Prearm-Change` key, move a customer to the region that it is in, which gets 204. Have another operator move it away. Repeat the first request with a fresh turn, as both clients do: the customer is moved back. Likewise, a cancellation or a removal that got 404 takes, when repeated, a sale or a customer that came since.
- **Cause.** `fleet.State.keepOutcome` drops the outcome of a move that was not audited. `amend` sends `NoBlock` without its key, and a refusal by the API never reaches the log.
- **Proposed fix.** Keep the outcome of every change that has a key.
- **Test.** Marked as expected to fail: `fleet.TestARepeatOfAMoveThatChangedNothingUndoesNoLaterOne`.
