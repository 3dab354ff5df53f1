# B406, C400, O412: retiring a disarmed region jammed the contract

Fixed.

- **Found by** three testers, of an aggregator's month, of the reserve and of the operator's tools, on real processes.
- **Symptom.** After `disarm hill` and `region retire hill`, every change of contract and every `disarm` was refused with `unknown region "hill"`.
- **Cause.** `Schedule.WithoutRegion` left the name among those that are stood down, and each later change checked the whole schedule.
- **Fix.** It takes the name out. So does the conversion from format 2, which frees a cluster that is already jammed.
- **Test.** `cli.TestABookingChangesOnlyWhatItNames`, `cli.TestRandomBookingsSellWhatAPlainModelDoes`, `fleet.TestBlocksFromBeforeTheUpgradeSellWhatTheyDid`.
- **Cost.** None.
