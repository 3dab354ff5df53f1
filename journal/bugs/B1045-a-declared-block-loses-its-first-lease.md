# B1045: after a restore, a dip in a block's first lease loses its pay

Fixed.

- **Found by** a tester of the operator's tools, on five real nodes, in two runs of two.
- **Symptom.** A block lowered 60 kW to 40, and a dip came 1.5 s later. Its pay factor was 1. A backup from before the dip, which had the block, was restored, and both sales were declared.
  The same energy then had an error of 31 or 40%, and a factor of 0. With a backup from after the dip, it stayed 1.
- **Cause.** `salesHistory.before` stops at a sale that was declared, and all forgotten time must be declared. So the score holds only the new contract. A declared change inside an event does get its lease.
- **Fix.** A declared sale is a former sale as any other is. So is an assumed one, if the log has the change that ended it.
- **Test.** `fleet.TestADeclaredBlockHasItsFirstLeaseToo`. The tester's script passes.
- **Cost.** A declaration that begins less than a lease before a dip, and differs from the log, gives that dip the grace of a change.
