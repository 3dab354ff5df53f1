# O745: the same contract does not end the forgotten time at the restore

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A block in the backup had ended when the same contract was set again. A dip from 30 s after the restore stayed `assumed`, and could not be closed. With no block, a running one or a later one, it was not assumed.
- **Cause.** `State.amend` takes any new entry in `Sales.Made` for a change, and `Sales.sell` makes one when an ended block is dropped.
- **Fix.** `Sales.sell` reports whether anything else is sold from now on, and dropping an ended block is not that.
- **Test.** `fleet.TestABlockThatHasEndedDoesNotMakeTheSameContractAnother`.
- **Cost.** None.
