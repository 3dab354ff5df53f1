# O41: a cancellation that had worked was reported as refused

- **Status.** Mended. Found by a tester of the fix of [O9](O9-old-contract-undoes-a-change.md), by its guard. It was not shown on real processes.
- **Symptom.** With 2 s for each sync, `contract cancel` cancelled the block, and answered 404, which says that nothing changed.
- **Cause.** *By reading,* the first try ends in doubt and yet commits. The client then asks the next node, which finds no block. The guard passed until `GET contract` began to ask the leader; why that tips it was not traced.
- **Fix.** After a try that may have taken effect, the client reports a 404 for a cancellation with that try's error, and says that it may have removed the block (`api/client/client.go`).
- **Test.** `virtual.TestTheContractCanBeChangedOnSlowDisks`, unchanged, failed at 2 s in every run without the fix.
- **Cost.** On such disks the command still fails, though it says that the block is gone. So does a mistyped time, with this longer message, if the first node gives a 503. Other removals are as they were.
- **Attacked.** On real processes, with every node's syncs at 2 s and at 3 s, five cancellations all worked and said so. A mistyped time on sound disks gets the plain refusal.
  So those runs never reached the new message, which only the test does. It passes. By reading, a first try that was never sent, because its node did not give the time, also counts as in doubt: that errs on the safe side.
