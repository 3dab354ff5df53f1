# S3950, S3962, R4009: `customer undo` can undo too much, too little, or to the wrong region

- **Status.** Open
- **Found by** testers of the API and of open leads, on real nodes of 0.3.0. Each showed twice.
- **Symptom.**
  - S3950: revoke a stolen token, give its successor the same name, let that remove and move customers, and run `customer undo`. The successor's work is undone too. `token reset` always reuses the name `admin`.
  - S3962: two stolen tokens change one customer. Undo one, and then both. The customer stays removed, in the thief's region, and the command exits with 0.
  - R4009: after two restores, enrol a customer with `--held` whose shard's number has gone to another region. An undo sends it to that region.
- **Cause.** `bootstrap.UndoCustomers` matches actors by name, with no end. `annals.Undoing.Read` takes the first undo for somebody's later change. `moveBack` goes by the shard in the device's id.
- **Proposed fix.** End a name's time at its revocation. Mark an undo's entries, and pass over them. Go by the first shard of the device's route.
- **Test.** Marked as expected to fail: `apiserver.TestAnUndoLeavesTheWorkOfANewTokenWithTheStolenOnesName` (S3950), `apiserver.TestASecondUndoMendsWhatTheFirstLeft` (S3962). None shows R4009 yet.
