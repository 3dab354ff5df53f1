# After an accepted loss, a dip was closed against a contract that was no longer sold

- **Status.** Mended.
- **Found by** a tester of the fix of [B73](B73-contract-that-was-never-sold.md), on real processes.
- **Symptom.** The contract was cut from 0.45 to 0.3 MW, and an accepted loss forgot that. A dip before it was set again closed against 0.45 MW, with no mark.
- **Cause.** Only a restore made the forgotten time last until the contract was set again.
- **Fix.** A loss in the fleet group does too.
- **Test.** `fleet.TestTheContractAfterALossIsOnlyAssumedUntilAnotherIsSetInItsPlace` fails without the fix.
- **Run again.** On real processes that dip is `assumed`, and closing it is refused.
- **Cost.** As in B73, the operator must set the contract again after a loss, even if it is the same, or declare the time until it next changes.
- **Attacked,** by another, by reading only. No harm was seen in the fix, but one case is left. If a second loss or restore comes before the contract is set again, only the last forgotten time is made to last until then.
  A dip between the two is not marked `assumed`, and can be closed against the old contract.
- **Second fix.** The first forgotten time since the contract was last set is now the one that lasts. `fleet.TestTheContractBetweenTwoLossesIsOnlyAssumedIfAnotherIsThenSet` failed before. It was not run on real processes, and has not been attacked.
