# O16: after a restore, a region shows an old cover as its loan

- **Status.** Open. The review of 4872d94 saw it in 19 random restores. It came again in 5 of some 35.
- **Found by** the review of 4872d94, as a symptom, which was traced while O2 was being mended.
- **Symptom.** A share is lowered shortly before the backup, or just after the restore. `borrowed_w` is then the old contract's cover until the shards have relearnt their plans, though the change was confirmed over a lease ago. In those runs no plans were over their limit.
- **Cause.** A region that is learning publishes the most that it can be covering, and a change of contract cannot finish while any shard is learning.
- **Test.** `virtual.TestARestorePublishesNoCoverOfAContractThatHasEnded` is expected to fail.
- **Why it was left.** A response that began on the old loan may run for its sustain time. The restored shard has forgotten its loans, and does not know whether the grid has been calm.
  To publish the new cover would understate the limit in just that case, and the present figure errs on the safe side.
- **The attempt that failed.** A learning region published the cover of the contract that is ordered. The expected failure then passed. But where a dip had begun on a loan of 25 kW, and the share was lowered in it, the restored cluster published 15 kW.
  That broke promise 5: 129,125 W were in force, against a limit of 128,110 W. The change was dropped, and `virtual.TestARestorePublishesALoanThatResponsesStillHold` keeps that case.
- **What is left to try.** Lower the figure once every forgotten plan of the old contract must have ended, which can be sooner than the end of the learning. That would shorten the fault and not end it: in its first moments a restored cluster has heard no home.
